package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class LayersTest {
  @Property(tries = 300, seed = "1")
  void rejoinsArbitraryRanges(@ForAll @Size(max = 10) List<byte[]> pieces, @ForAll Random random) {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    List<LayerChunk> chunks = new ArrayList<>();
    for (byte[] piece : pieces) {
      int[] offsets = random.ints(2L * random.nextInt(4), 0, piece.length + 1).sorted().toArray();
      List<ByteRange> ranges = new ArrayList<>();
      for (int index = 0; index < offsets.length; index += 2) {
        ranges.add(new ByteRange(offsets[index], offsets[index + 1] - offsets[index]));
      }
      chunks.add(Layers.createChunk(piece, ranges, 200, false));
      expected.writeBytes(piece);
    }
    assertThat(TestStream.joinChunk(Layers.mergeChunks(chunks))).isEqualTo(expected.toByteArray());
  }

  @Test
  void rejectsDependentLayerOfWrongLength() {
    byte[] keyLayer = Layers.createChunk(new byte[10], 4, 200, true).keyBytes();
    assertThatThrownBy(() -> Layers.joinLayers(keyLayer, new byte[7]))
        .hasMessage("dependent layer has 7 bytes, expected 6");
  }

  @Test
  void rejectsEntryAboveSegmentLimit() {
    byte[] keyLayer = ByteBuffer.allocate(8).putInt(0).putInt(Integer.MAX_VALUE).array();
    assertThatThrownBy(() -> Segment.fromKeyLayer(keyLayer))
        .isInstanceOf(MalformedMediaException.class);
  }

  @Test
  void rejectsOverlappingRanges() {
    List<ByteRange> ranges = List.of(new ByteRange(0, 5), new ByteRange(4, 2));
    assertThatThrownBy(() -> Layers.createChunk(new byte[10], ranges, 200, true))
        .isInstanceOf(MalformedMediaException.class);
  }
}
