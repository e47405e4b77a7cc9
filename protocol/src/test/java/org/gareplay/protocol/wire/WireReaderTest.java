package org.gareplay.protocol.wire;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireReaderTest {
  @Test
  void shouldRefuseToWriteAListWhoseCountWouldWrap() {
    WireWriter writer = new WireWriter().writeList(nCopies(0xffff, 1), WireWriter::writeInt8);

    assertThat(new WireReader(writer.toByteArray()).readUint16()).isEqualTo(0xffff);
    assertThatThrownBy(() -> writer.writeList(nCopies(0x10000, 1), WireWriter::writeInt8))
        .hasMessage("list has 65536 elements, limit is 65535");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, 0x80, 0x8000, 0x8000_0000L, Long.MIN_VALUE, Long.MAX_VALUE})
  void shouldReadIntegersAtSignBoundaries(long value) {
    int low = (int) value;
    WireReader reader =
        new WireReader(
            new WireWriter(1)
                .writeInt64(value)
                .writeInt32(low)
                .writeInt16(low)
                .writeInt8(low)
                .writeInt8(low)
                .toByteArray());

    assertThat(reader.readInt64()).isEqualTo(value);
    assertThat(reader.readInt32()).isEqualTo(low);
    assertThat(reader.readUint16()).isEqualTo(low & 0xffff);
    assertThat(reader.readUint8()).isEqualTo(low & 0xff);
    assertThat(reader.readInt8()).isEqualTo((byte) low);
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void shouldLimitStringsByEncodedLength() {
    String longest = "⚽".repeat(85);

    assertThat(new WireReader(new WireWriter().writeString(longest).toByteArray()).readString())
        .isEqualTo(longest);
    assertThatThrownBy(() -> new WireWriter().writeString(longest + "a"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("256 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0261", "01ff", "02c080", "03eda080"})
  void shouldRejectTruncatedOrInvalidString(String hex) {
    assertThatThrownBy(new WireReader(Hex.decode(hex))::readString)
        .isInstanceOf(MalformedMessageException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff", "7fffffff00", "0000000200"})
  void shouldRejectBlobLengthOutsideMessage(String hex) {
    assertThatThrownBy(new WireReader(Hex.decode(hex))::readBlob)
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void shouldRejectListAboveMaxCount() {
    byte[] bytes = Hex.decode("0003 010203");

    assertThat(new WireReader(bytes).readList(3, WireReader::readUint8)).containsExactly(1, 2, 3);
    assertThatThrownBy(() -> new WireReader(bytes).readList(2, WireReader::readUint8))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void shouldNotReadBeyondLimit() {
    assertThatThrownBy(new WireReader(new byte[8], 1, 4)::readInt32)
        .isInstanceOf(MalformedMessageException.class);
  }
}
