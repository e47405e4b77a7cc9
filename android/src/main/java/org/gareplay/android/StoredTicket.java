package org.gareplay.android;

import android.content.Context;
import android.util.AtomicFile;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.gareplay.client.JoinLink;
import org.jspecify.annotations.Nullable;

/**
 * The link that the fan has confirmed, and on a second line its form with the whole profile. The
 * file is outside the app's backups, which would copy the ticket.
 */
final class StoredTicket {
  /** AtomicFile has no locking of its own. */
  private static final Object FILE_LOCK = new Object();

  private final AtomicFile file;

  StoredTicket(Context context) {
    file = new AtomicFile(new File(context.getNoBackupFilesDir(), "gareplay-ticket"));
  }

  boolean isConfirmed(String link) {
    return readText().startsWith(link.trim() + "\n");
  }

  /** Returns the form that needs no download, or null if no link is saved. */
  @Nullable String readLink() {
    String text = readText();
    return text.isEmpty() ? null : text.substring(text.indexOf('\n') + 1);
  }

  void saveLink(String confirmedLink, JoinLink resolvedLink) throws IOException {
    String text = confirmedLink.trim() + "\n" + resolvedLink.formatLink();
    synchronized (FILE_LOCK) {
      FileOutputStream output = file.startWrite();
      try {
        output.write(text.getBytes(StandardCharsets.UTF_8));
      } catch (IOException e) {
        file.failWrite(output);
        throw e;
      }
      file.finishWrite(output);
    }
  }

  private String readText() {
    synchronized (FILE_LOCK) {
      try {
        return new String(file.readFully(), StandardCharsets.UTF_8);
      } catch (IOException e) {
        return ""; // The fan is asked for the link again.
      }
    }
  }
}
