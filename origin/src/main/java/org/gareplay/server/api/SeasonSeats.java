package org.gareplay.server.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.gareplay.protocol.venue.Hmac;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.state.SeatIndex;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.KeyDirectory;

/**
 * The seats that have season tickets. These are issued offline, so each list of them leaves an
 * immutable file in the key directory. Its name is its MAC under the ticket secret, which excludes
 * incomplete copies and the lists of a replaced secret.
 */
public final class SeasonSeats {
  public static final String DIRECTORY_NAME = "seats";
  private static final int FORMAT_VERSION = 2;
  private static final int MAC_BYTES = 16;

  private final Path directory;
  private final byte[] secret;
  private final SeatIndex index = new SeatIndex();
  private final Set<Path> loadedFiles = new HashSet<>();

  public SeasonSeats(KeyDirectory keys) throws IOException {
    directory = keys.path().resolve(DIRECTORY_NAME);
    secret = keys.readTicketSecret();
  }

  /** Stores {@code seats} durably. An equal list has the same file. */
  public synchronized void registerSeats(List<IssuedSeat> seats) throws IOException {
    loadNewFiles();
    WireWriter out = new WireWriter().writeInt8(FORMAT_VERSION);
    for (IssuedSeat issued : seats) {
      index.checkUniqueTicket(issued);
      IssuedSeat.writeSeat(out, issued);
    }
    byte[] content = out.toByteArray();
    Path file = locateFile(content);
    if (!loadedFiles.contains(file)) {
      Files.createDirectories(directory);
      Directories.syncPath(directory.toAbsolutePath().resolveSibling(""));
      Files.deleteIfExists(file);
      try (StagedPath staged = new StagedPath(file)) {
        Files.write(staged.getPath(), content);
        staged.commitContent();
      }
    }
  }

  /** Applies {@code query} to the seats of all files, also of those copied since the last call. */
  synchronized <T> T querySeats(Function<SeatIndex, T> query) throws IOException {
    loadNewFiles();
    return query.apply(index);
  }

  private void loadNewFiles() throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    for (Path file : Directories.listEntries(directory)) {
      if (loadedFiles.contains(file) || !Files.isRegularFile(file)) {
        continue;
      }
      byte[] content = Files.readAllBytes(file);
      if (file.equals(locateFile(content))) {
        WireReader in = new WireReader(content);
        int version =
            WireReader.checkRange("version of " + file, in.readUint8(), 1, FORMAT_VERSION);
        while (in.getRemaining() > 0) {
          index.addSeat(
              version >= 2 ? IssuedSeat.readFrom(in) : IssuedSeat.readWithSharedLabel(in));
        }
        loadedFiles.add(file);
      }
    }
  }

  private Path locateFile(byte[] content) {
    byte[] mac =
        Hmac.computeHmac(secret, new WireWriter().writeString("seats").writeBytes(content));
    return directory.resolve(HexFormat.of().formatHex(mac, 0, MAC_BYTES));
  }
}
