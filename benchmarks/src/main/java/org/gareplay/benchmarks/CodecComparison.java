package org.gareplay.benchmarks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.Options;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.VerboseMode;

/**
 * Runs {@link CodecBenchmark} and the ISA-L benchmark alternately and prints their speed ratios.
 */
public final class CodecComparison {
  private static final int ROUND_COUNT = 5;

  private record Pair(String javaName, String isalName) {}

  private static final List<Pair> PAIRS =
      List.of(
          new Pair("encodeDenseGeneration", "gf_vect_mad"),
          new Pair("encodeDenseGeneration", "ec_encode_data"),
          new Pair("decodeGeneration", "decode_full_inverse"),
          new Pair("decodeGeneration", "decode_reduced_inverse"));

  private CodecComparison() {}

  /** The only argument is the path of the compiled ISA-L benchmark. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, RunnerException {
    List<Map<String, Double>> rounds = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Map<String, Double> timesUs = measureIsal(arguments[0]);
      for (Pair pair : PAIRS) {
        if (!timesUs.containsKey(pair.javaName())) {
          timesUs.put(pair.javaName(), measureJavaUs(pair.javaName()));
        }
      }
      rounds.add(timesUs);
    }
    System.out.println(
        "| Java | us | ISA-L | us | Java speed / ISA-L speed |\n|---|---|---|---|---|");
    for (Pair pair : PAIRS) {
      double[] javaUs = selectColumn(rounds, pair.javaName());
      double[] isalUs = selectColumn(rounds, pair.isalName());
      double[] ratios = new double[ROUND_COUNT];
      Arrays.setAll(ratios, round -> isalUs[round] / javaUs[round]);
      System.out.printf(
          "| %s | %s | %s | %s | %s |%n",
          pair.javaName(),
          Samples.formatMedianAndRange(javaUs),
          pair.isalName(),
          Samples.formatMedianAndRange(isalUs),
          Samples.formatMedianAndRange(ratios));
    }
  }

  private static double[] selectColumn(List<Map<String, Double>> rounds, String name) {
    return rounds.stream().mapToDouble(round -> Objects.requireNonNull(round.get(name))).toArray();
  }

  private static double measureJavaUs(String name) throws RunnerException {
    Options options =
        new OptionsBuilder()
            .include(name)
            .param("shape", "64:19")
            .shouldFailOnError(true)
            .verbosity(VerboseMode.SILENT)
            .build();
    return new Runner(options).runSingle().getPrimaryResult().getScore();
  }

  private static Map<String, Double> measureIsal(String executable)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(executable).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Map<String, Double> timesUs = new HashMap<>();
    for (String line : process.inputReader().lines().toList()) {
      String[] fields = line.split(" ", -1);
      timesUs.put(fields[0], Double.parseDouble(fields[1]));
    }
    if (process.waitFor() != 0) {
      throw new IOException(executable + " exited with code " + process.exitValue());
    }
    return timesUs;
  }
}
