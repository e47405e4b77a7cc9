package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Plays 30 s of a live source whose pictures and audio blocks hold their true capture times. */
class SynchroniserTest {
  private static final long SECOND_US = 1_000_000;
  private static final int FRAME_COUNT = 900;
  private static final int SAMPLE_RATE = 48_000;

  private final List<Integer> pictureIndices = new ArrayList<>();

  /** How far the audio output trails the pictures, after each picture. */
  private final List<Long> audioLagsMs = new ArrayList<>();

  private LongUnaryOperator videoClock = timeUs -> timeUs;
  private LongUnaryOperator audioClock = timeUs -> timeUs;
  private LongPredicate audioPresent = timeUs -> true;
  private long audioDelayUs;
  private long lostSoundUs;
  private boolean fragmented;
  private long firstFragmentUs;
  private boolean separateFragments;
  private int trackCount = 2;
  private int samplesPerBlock = 1024;
  private boolean batched;
  private boolean rtp;
  private int announcementPictureIndex;
  private LongPredicate audioWithheld = timeUs -> false;
  private long audioWaitUs = Long.MAX_VALUE;
  private LongPredicate pictureSkipped = timeUs -> false;
  private int picturesPerAudioPacket = 1;
  private ByteBuffer audioOutput = ByteBuffer.allocate(0);

  @ParameterizedTest
  @CsvSource({"0,0,0", "2,1500,2100"})
  void countsSoundThatArrivesAfterItsPictures(int withheldSeconds, long minMs, long maxMs)
      throws IOException {
    audioWithheld = timeUs -> timeUs >= 8 * SECOND_US && timeUs < (8 + withheldSeconds) * SECOND_US;
    playSource();
    assertThat(lostSoundUs / 1000).isBetween(minMs, maxMs);
  }

  @ParameterizedTest
  @CsvSource({"0,12", "8,9", "8,20", "8,30"})
  void absentAudioHoldsVideoOnceAndBrieflyAndReturnsInSync(int fromSecond, int toSecond)
      throws IOException {
    audioPresent = timeUs -> timeUs < fromSecond * SECOND_US || timeUs >= toSecond * SECOND_US;
    playSource();
    assertEveryPictureOnce();
    assertThat(audioLagsMs).allMatch(lagMs -> lagMs < (fromSecond == 0 ? 600 : 200));
    assertThat(audioLagsMs.subList(30 * fromSecond + 20, FRAME_COUNT))
        .allMatch(lagMs -> lagMs < 50);
    for (long timeMs = 250; timeMs < 29_800; timeMs += 500) {
      if (audioPresent.test(timeMs * 1000)) {
        assertSoundInSync(timeMs, 15);
      } else {
        assertThat(getCaptureMs(timeMs)).as("silence at %d ms", timeMs).isZero();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-12000,0",
    "-12000,400",
    "-12000,-800",
    "-300,0",
    "-300,-800",
    "2000,300",
    "3600000,400",
    "3600000,-800",
    "-3600000,2000"
  })
  void bothTracksContinueAcrossTimestampJump(long jumpMs, long audioDelayMs) throws IOException {
    videoClock = timeUs -> timeUs + (timeUs >= 12 * SECOND_US ? jumpMs * 1000 : 0);
    audioClock = videoClock;
    audioDelayUs = audioDelayMs * 1000;
    playSource();
    assertEveryPictureOnce();
    for (long timeMs = Math.max(0, audioDelayMs) + 250; timeMs < 27_000; timeMs += 500) {
      assertSoundInSync(timeMs, 15);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-10_000, 60_000})
  void soundSurvivesJumpOfOneTrack(long jumpMs) throws IOException {
    audioClock = timeUs -> timeUs + (timeUs >= 12 * SECOND_US ? jumpMs * 1000 : 0);
    videoClock = timeUs -> timeUs + (timeUs >= 20 * SECOND_US ? jumpMs * 3000 : 0);
    playSource();
    assertEveryPictureOnce();
    assertThat(audioLagsMs).allMatch(lagMs -> lagMs < 600);
    for (long timeMs = 250; timeMs < 29_800; timeMs += 500) {
      assertSoundInSync(timeMs, 25);
    }
  }

  @Test
  void waitsForAudioThatArrivesInLargePackets() throws IOException {
    picturesPerAudioPacket = 11;
    playSource();
    for (long timeMs = 0; timeMs < 29_500; timeMs += 20) {
      assertSoundInSync(timeMs, 15);
    }
  }

  @ParameterizedTest
  @CsvSource({"6,false", "60,false", "180,false", "6,true", "60,true", "180,true"})
  void fragmentsKeepTheirSoundAndBoundTheDelayOfAbsentAudio(
      int picturesPerFragment, boolean separate) throws IOException {
    separateFragments = separate;
    fragmented = true;
    picturesPerAudioPacket = picturesPerFragment;
    audioPresent = timeUs -> timeUs < 6 * SECOND_US || timeUs >= 20 * SECOND_US;
    playSource();
    assertEveryPictureOnce();
    assertThat(audioLagsMs).allMatch(lagMs -> lagMs < picturesPerFragment * 1000 / 30 + 550);
    for (long timeMs = 250; timeMs < 24_000; timeMs += 500) {
      if (audioPresent.test(timeMs * 1000)) {
        assertSoundInSync(timeMs, 15);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 30, 90})
  void fragmentsWithoutSoundAreDelayedByAtMostHalfASecond(int picturesPerFragment)
      throws IOException {
    fragmented = true;
    picturesPerAudioPacket = picturesPerFragment;
    audioPresent = timeUs -> timeUs < 6 * SECOND_US;

    playSource();

    assertThat(audioLagsMs.subList(180, FRAME_COUNT)).allMatch(lagMs -> lagMs < 430);
    assertSoundInSync(5900, 15);
  }

  @Test
  void keepsSeparateSoundBesideAnUnselectedTrack() throws IOException {
    fragmented = true;
    separateFragments = true;
    trackCount = 3;
    picturesPerAudioPacket = 15;
    playSource();
    for (long timeMs = 0; timeMs < 28_000; timeMs += 20) {
      assertSoundInSync(timeMs, 15);
    }
  }

  @Test
  void keepsAnRtpPacketThatTakesLongToFill() throws IOException {
    rtp = true;
    picturesPerAudioPacket = 3;
    audioWithheld = timeUs -> timeUs > 5 * SECOND_US && timeUs < 5_700_000;
    playSource();
    for (long timeMs = 0; timeMs < 28_000; timeMs += 20) {
      assertSoundInSync(timeMs, 15);
    }
  }

  @Test
  void absentRtpAudioOfSingleFramesDelaysVideoByAtMostHalfASecond() throws IOException {
    checkDelayOfAbsentRtpAudio();
  }

  /** One AAC frame at 8 kHz, or a common packet of G.711, lasts 128 ms. */
  @Test
  void absentRtpAudioOfLongSingleFramesDelaysVideoByAtMostHalfASecond() throws IOException {
    samplesPerBlock = 6 * 1024;
    checkDelayOfAbsentRtpAudio();
  }

  @Test
  @ExpectedToFail("Absent sound cannot be told from a packet that is still being filled")
  void absentRtpAudioOfAggregatedFramesDelaysVideoByAtMostHalfASecond() throws IOException {
    picturesPerAudioPacket = 3;
    checkDelayOfAbsentRtpAudio();
  }

  private void checkDelayOfAbsentRtpAudio() throws IOException {
    rtp = true;
    audioPresent = timeUs -> timeUs < 6 * SECOND_US;
    playSource();
    assertThat(audioLagsMs).allMatch(lagMs -> lagMs < 500);
  }

  @Test
  void waitsForTheAudioThreadDuringABurst() throws IOException {
    audioWaitUs = 0;
    picturesPerAudioPacket = 30;
    playSource();
    for (long timeMs = 0; timeMs < 28_000; timeMs += 20) {
      assertSoundInSync(timeMs, 15);
    }
  }

  @Test
  void keepsTheSoundOfALongerFragmentThatArrivesSlowly() throws IOException {
    fragmented = true;
    firstFragmentUs = SECOND_US;
    picturesPerAudioPacket = 150;
    playSource();
    assertSoundInSync(1000, 15);
  }

  @Test
  void keepsTheFirstPacketOfReturningAudio() throws IOException {
    batched = true;
    picturesPerAudioPacket = 10;
    audioPresent = timeUs -> timeUs >= 10 * SECOND_US + 10_000;
    playSource();
    assertSoundInSync(10_100, 15);
    assertThat(audioLagsMs).allMatch(lagMs -> lagMs < 500);
  }

  /** The decoder holds the last two pictures before the announcement. */
  @Test
  void keepsTheFirstPacketOfAudioThatIsAnnouncedLate() throws IOException {
    batched = true;
    picturesPerAudioPacket = 10;
    announcementPictureIndex = 298;
    audioPresent = timeUs -> timeUs >= 10 * SECOND_US;
    playSource();
    assertThat(audioLagsMs.subList(30, 298)).allMatch(lagMs -> lagMs < 0);
    assertThat(getCaptureMs(10_034)).isBetween(10_000L, 10_010L);
    assertSoundInSync(20_000, 35);
  }

  @Test
  void skippedPicturesTakeTheirSoundWithThem() throws IOException {
    pictureSkipped = timeUs -> timeUs >= 10 * SECOND_US && timeUs < 11 * SECOND_US;
    playSource();
    assertThat(pictureIndices).hasSize(FRAME_COUNT - 30).containsSequence(299, 330);
    assertSoundInSync(9900, 15);
    assertThat(getCaptureMs(10_200)).isBetween(11_185L, 11_215L);
  }

  @Test
  void jitterNeitherRepeatsPicturesNorBreaksSound() throws IOException {
    Random random = new Random(1);
    videoClock = timeUs -> timeUs + random.nextInt(15_000);
    audioClock = timeUs -> timeUs + random.nextInt(30_000);
    playSource();
    assertEveryPictureOnce();
    for (long timeMs = 100; timeMs < 29_800; timeMs += 5) {
      assertSoundInSync(timeMs, 45);
    }
  }

  @ParameterizedTest
  @CsvSource({"300000", "-300000"})
  void oneFrameWithAWrongTimestampDisplacesNoSound(long errorUs) throws IOException {
    audioClock = timeUs -> timeUs + (timeUs / 21_334 == 400 ? errorUs : 0);
    audioDelayUs = -50_000;
    playSource();
    for (long timeMs = 100; timeMs < 29_800; timeMs += 5) {
      assertSoundInSync(timeMs, 15);
    }
  }

  private void playSource() throws IOException {
    ByteArrayOutputStream audio = new ByteArrayOutputStream();
    Synchroniser synchroniser = new Synchroniser(/* live= */ true);
    synchroniser.startOutput(
        30, picture -> pictureIndices.add(ByteBuffer.wrap(picture).getInt()), audio);
    FragmentTracker fragments = new FragmentTracker(firstFragmentUs, trackCount);
    if (fragmented) {
      synchroniser.expectFragments(fragments);
    }
    if (rtp) {
      synchroniser.expectRtp();
    }
    synchroniser.setAudioWait(audioWaitUs);
    long sampleCount = 0;
    for (int index = 0; index < FRAME_COUNT; index++) {
      long nowUs = index * SECOND_US / 30;
      if (index == announcementPictureIndex) {
        synchroniser.expectAudio(batched || rtp);
      }
      boolean fragmentStart = index > 0 && index % picturesPerAudioPacket == 0;
      if (fragmentStart && separateFragments && audioPresent.test(nowUs - 1)) {
        fragments.addHeader();
      }
      long blockUs;
      while (index % picturesPerAudioPacket == 0
          && !audioWithheld.test(nowUs)
          && (blockUs = sampleCount * SECOND_US / SAMPLE_RATE) + audioDelayUs <= nowUs) {
        if (audioPresent.test(blockUs)) {
          synchroniser.addAudio(audioClock.applyAsLong(blockUs), createBlock(blockUs));
        }
        sampleCount += samplesPerBlock;
      }
      if (fragmentStart) {
        IntStream.range(1, trackCount).forEach(track -> fragments.addHeader());
        long lastUs = (index + picturesPerAudioPacket) * SECOND_US / 30 - 1;
        if (!separateFragments && (audioPresent.test(nowUs) || audioPresent.test(lastUs))) {
          fragments.addHeader();
        }
      }
      if (pictureSkipped.test(nowUs)) {
        synchroniser.skipPicture();
        continue;
      }
      byte[] picture = ByteBuffer.allocate(4).putInt(index).array();
      synchroniser.addPicture(videoClock.applyAsLong(nowUs), picture);
      audioLagsMs.add(nowUs / 1000 - audio.size() / Decoder.BYTES_PER_SAMPLE / 48);
    }
    synchroniser.finishOutput(0, 0);
    audioOutput = ByteBuffer.wrap(audio.toByteArray());
    lostSoundUs = synchroniser.getLostSoundUs();
  }

  private byte[] createBlock(long captureUs) {
    ByteBuffer block = ByteBuffer.allocate(samplesPerBlock * Decoder.BYTES_PER_SAMPLE);
    for (int index = 0; block.hasRemaining(); index++) {
      block.putInt((int) (captureUs / 1000) + index / 48);
    }
    return block.array();
  }

  private long getCaptureMs(long outputMs) {
    return audioOutput.getInt((int) outputMs * 48 * Decoder.BYTES_PER_SAMPLE);
  }

  private void assertSoundInSync(long timeMs, long toleranceMs) {
    assertThat(getCaptureMs(timeMs)).isBetween(timeMs - toleranceMs, timeMs + toleranceMs);
  }

  private void assertEveryPictureOnce() {
    assertThat(pictureIndices).isEqualTo(IntStream.range(0, FRAME_COUNT).boxed().toList());
  }
}
