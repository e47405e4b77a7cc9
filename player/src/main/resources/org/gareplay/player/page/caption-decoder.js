const ROW_COUNT = 15;
const COLUMN_COUNT = 32;
/** The row of a preamble address code, by the low bits of its first byte and bit 5 of its second. */
const PREAMBLE_ROWS = [10, 10, 0, 1, 2, 3, 11, 12, 13, 14, 4, 5, 6, 7, 8, 9];
const NON_ASCII_CHARACTERS = { 0x2a: 'á', 0x5c: 'é', 0x5e: 'í', 0x5f: 'ó', 0x60: 'ú', 0x7b: 'ç', 0x7c: '÷', 0x7d: 'Ñ', 0x7e: 'ñ', 0x7f: '█' };
const SPECIAL_CHARACTERS = '®°½¿™¢£♪à èâêîôû';
const EXTENDED_CHARACTERS = 'ÁÉÓÚÜü‘¡*’—©℠•“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»' + 'ÃãÍÌìÒòÕõ{}\\^_|~ÄäÖöß¥¤│ÅåØø┌┐└┘';

const createMemory = () => Array.from({ length: ROW_COUNT }, () => []);

/** Decodes the text of CEA-608 channel CC1: pop-on, roll-up and paint-on, without styles or positions. */
export class Cea608Decoder {
  #displayed = createMemory();
  #hidden = createMemory();
  /** 'pop-on', 'roll-up', 'paint-on', or 'text' for the text service, which is ignored. */
  #mode = 'paint-on';
  #rollUpRowCount = 2;
  #row = ROW_COUNT - 1;
  #column = 0;
  #firstChannel = true;
  #previousCode = 0;

  /** Takes two bytes of field 1, with their parity bits. */
  addPair(firstByte, secondByte) {
    const [first, second] = [firstByte & 0x7f, secondByte & 0x7f];
    const code = first >= 0x10 && first < 0x20 ? (first << 8) | second : 0;
    // A control code is sent twice.
    const repeated = code !== 0 && code === this.#previousCode;
    this.#previousCode = repeated ? 0 : code;
    if (code !== 0) this.#firstChannel = first < 0x18;
    if (repeated || !this.#firstChannel) return;
    if (code !== 0) this.#handleCode(first, second);
    else if (first >= 0x20) [first, second].forEach((value) => value >= 0x20 && this.#writeCharacter(NON_ASCII_CHARACTERS[value] ?? String.fromCharCode(value)));
  }

  /** Returns the rows on screen. */
  getText() {
    return this.#displayed.map((row) => Array.from(row, (character) => character ?? ' ').join('').trim()).filter(Boolean).join('\n');
  }

  #handleCode(first, second) {
    if (first === 0x14 && second >= 0x20 && second < 0x30) {
      this.#handleCommand(second);
    } else if (this.#mode === 'text' || second < 0x20) {
      return;
    } else if (second >= 0x40) {
      // Roll-up text stays on the last rows, because positions are not shown.
      if (this.#mode !== 'roll-up') this.#row = PREAMBLE_ROWS[2 * (first & 7) + ((second >> 5) & 1)];
      this.#column = second & 0x10 ? 2 * (second & 0x0e) : 0;
    } else if (first === 0x11) {
      // A change of style takes one column.
      this.#writeCharacter(second >= 0x30 ? SPECIAL_CHARACTERS[second - 0x30] : ' ');
    } else if (first === 0x12 || first === 0x13) {
      // An extended character replaces its substitute for older decoders.
      this.#column = Math.max(0, this.#column - 1);
      this.#writeCharacter(EXTENDED_CHARACTERS[0x20 * (first - 0x12) + second - 0x20]);
    } else if (first === 0x17 && second <= 0x23) {
      this.#column += second - 0x20;
    }
  }

  #handleCommand(command) {
    if (command === 0x20) this.#mode = 'pop-on';
    else if (command === 0x29) this.#mode = 'paint-on';
    else if (command === 0x2a || command === 0x2b) this.#mode = 'text';
    else if (command >= 0x25 && command <= 0x27) this.#startRollUp(command - 0x23);
    else if (command === 0x2c) this.#displayed = createMemory();
    else if (command === 0x2e) this.#hidden = createMemory();
    else if (command === 0x2f) [this.#displayed, this.#hidden, this.#mode] = [this.#hidden, this.#displayed, 'pop-on'];
    else if (command === 0x2d && this.#mode === 'roll-up') this.#rollUp();
    else if (command === 0x21 && this.#column > 0) this.#getRow()[--this.#column] = ' ';
    else if (command === 0x24) this.#getRow().splice(this.#column);
  }

  #startRollUp(rowCount) {
    if (this.#mode === 'pop-on' || this.#mode === 'paint-on') {
      [this.#displayed, this.#hidden, this.#column] = [createMemory(), createMemory(), 0];
    }
    [this.#mode, this.#rollUpRowCount, this.#row] = ['roll-up', rowCount, ROW_COUNT - 1];
  }

  #rollUp() {
    const keptRows = this.#displayed.slice(1 - this.#rollUpRowCount);
    this.#displayed = [...createMemory().slice(this.#rollUpRowCount), ...keptRows, []];
    this.#column = 0;
  }

  #getRow() {
    if (this.#mode === 'text') return [];
    return (this.#mode === 'pop-on' ? this.#hidden : this.#displayed)[this.#row];
  }

  #writeCharacter(character) {
    this.#column = Math.min(this.#column, COLUMN_COUNT - 1);
    this.#getRow()[this.#column++] = character;
  }
}
