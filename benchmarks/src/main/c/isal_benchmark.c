/* Times ISA-L on the workloads of CodecBenchmark. Prints "name microseconds" per line. */
#include <isa-l/erasure_code.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { SYMBOL_COUNT = 64, SYMBOL_BYTES = 1376, MISSING_COUNT = 19, TABLE_BYTES = 32 };
enum { KNOWN_COUNT = SYMBOL_COUNT - MISSING_COUNT, MATRIX_SIZE = SYMBOL_COUNT * SYMBOL_COUNT };

typedef unsigned char byte;

static byte *sources[SYMBOL_COUNT], *coded[SYMBOL_COUNT], *outputs[SYMBOL_COUNT];
static byte *received[SYMBOL_COUNT]; /* The known source symbols, then the coded symbols. */
static int known_columns[KNOWN_COUNT], missing_columns[MISSING_COUNT];
static byte coefficients[SYMBOL_COUNT][SYMBOL_COUNT];
static byte encode_tables[MATRIX_SIZE * TABLE_BYTES], decode_tables[MATRIX_SIZE * TABLE_BYTES];
static byte decode_matrix[MISSING_COUNT][SYMBOL_COUNT];

static void check_condition(int condition, const char *message) {
  if (!condition) {
    fprintf(stderr, "%s\n", message);
    exit(1);
  }
}

static void encode_with_vect_mad(void) {
  for (int row = 0; row < SYMBOL_COUNT; row++) {
    byte *tables = encode_tables + row * SYMBOL_COUNT * TABLE_BYTES;
    memset(outputs[row], 0, SYMBOL_BYTES);
    for (int column = 0; column < SYMBOL_COUNT; column++)
      gf_vect_mad(SYMBOL_BYTES, SYMBOL_COUNT, column, tables, sources[column], outputs[row]);
  }
}

static void encode_with_encode_data(void) {
  ec_encode_data(SYMBOL_BYTES, SYMBOL_COUNT, SYMBOL_COUNT, encode_tables, sources, coded);
}

static void apply_decode_matrix(void) {
  ec_init_tables(SYMBOL_COUNT, MISSING_COUNT, decode_matrix[0], decode_tables);
  ec_encode_data(SYMBOL_BYTES, SYMBOL_COUNT, MISSING_COUNT, decode_tables, received, outputs);
}

/* Inverts the matrix of all received symbols. */
static void decode_with_full_inverse(void) {
  byte matrix[SYMBOL_COUNT][SYMBOL_COUNT] = {{0}}, inverse[SYMBOL_COUNT][SYMBOL_COUNT];
  for (int row = 0; row < KNOWN_COUNT; row++) matrix[row][known_columns[row]] = 1;
  memcpy(matrix[KNOWN_COUNT], coefficients, MISSING_COUNT * SYMBOL_COUNT);
  check_condition(gf_invert_matrix(matrix[0], inverse[0], SYMBOL_COUNT) == 0, "singular matrix");
  for (int row = 0; row < MISSING_COUNT; row++)
    memcpy(decode_matrix[row], inverse[missing_columns[row]], SYMBOL_COUNT);
  apply_decode_matrix();
}

/* Inverts only the missing columns, as the Java decoder does. */
static void decode_with_reduced_inverse(void) {
  byte matrix[MISSING_COUNT][MISSING_COUNT], inverse[MISSING_COUNT][MISSING_COUNT];
  byte remainder[MISSING_COUNT][SYMBOL_COUNT] = {{0}};
  byte *remainder_rows[MISSING_COUNT], *decode_rows[MISSING_COUNT];
  for (int row = 0; row < MISSING_COUNT; row++) {
    for (int index = 0; index < MISSING_COUNT; index++)
      matrix[row][index] = coefficients[row][missing_columns[index]];
    for (int index = 0; index < KNOWN_COUNT; index++)
      remainder[row][index] = coefficients[row][known_columns[index]];
    remainder[row][KNOWN_COUNT + row] = 1;
    remainder_rows[row] = remainder[row];
    decode_rows[row] = decode_matrix[row];
  }
  check_condition(gf_invert_matrix(matrix[0], inverse[0], MISSING_COUNT) == 0, "singular matrix");
  ec_init_tables(MISSING_COUNT, MISSING_COUNT, inverse[0], decode_tables);
  ec_encode_data(SYMBOL_COUNT, MISSING_COUNT, MISSING_COUNT, decode_tables, remainder_rows,
                 decode_rows);
  apply_decode_matrix();
}

static double read_clock_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void measure_operation(const char *name, void (*operation)(void)) {
  for (int row = 0; row < SYMBOL_COUNT; row++) memset(outputs[row], 0, SYMBOL_BYTES);
  long call_count = 0;
  double start_us = read_clock_us();
  for (; read_clock_us() - start_us < 1e6; call_count++) operation();
  printf("%s %.2f\n", name, (read_clock_us() - start_us) / call_count);
}

static void measure_decoder(const char *name, void (*operation)(void)) {
  measure_operation(name, operation);
  for (int row = 0; row < MISSING_COUNT; row++)
    check_condition(memcmp(outputs[row], sources[missing_columns[row]], SYMBOL_BYTES) == 0,
                    "decoded symbol differs from its source");
}

static byte *allocate_symbol(void) { return aligned_alloc(64, (SYMBOL_BYTES + 63) / 64 * 64); }

int main(void) {
  int known_count = 0, missing_count = 0;
  for (int row = 0; row < SYMBOL_COUNT; row++) {
    sources[row] = allocate_symbol();
    coded[row] = allocate_symbol();
    outputs[row] = allocate_symbol();
    for (int index = 0; index < SYMBOL_BYTES; index++) sources[row][index] = rand();
    for (int index = 0; index < SYMBOL_COUNT; index++) coefficients[row][index] = 1 + rand() % 255;
    if (row * MISSING_COUNT % SYMBOL_COUNT < MISSING_COUNT) {
      missing_columns[missing_count++] = row;
    } else {
      received[known_count] = sources[row];
      known_columns[known_count++] = row;
    }
  }
  memcpy(received + KNOWN_COUNT, coded, MISSING_COUNT * sizeof *coded);
  ec_init_tables(SYMBOL_COUNT, SYMBOL_COUNT, coefficients[0], encode_tables);
  measure_operation("ec_encode_data", encode_with_encode_data);
  measure_operation("gf_vect_mad", encode_with_vect_mad);
  for (int row = 0; row < SYMBOL_COUNT; row++)
    check_condition(memcmp(outputs[row], coded[row], SYMBOL_BYTES) == 0, "encoders disagree");
  measure_decoder("decode_full_inverse", decode_with_full_inverse);
  measure_decoder("decode_reduced_inverse", decode_with_reduced_inverse);
}
