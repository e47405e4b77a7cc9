package org.gareplay.client;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.gareplay.protocol.record.Sha256;

/**
 * What an app needs to join a venue, as a link. The link is as secret as the ticket in it.
 *
 * <p>Its form is {@code gareplay://join/TICKET/RADIO/PROFILE}, or {@code
 * gareplay://join/TICKET/RADIO/PROFILE_URL/SHA256} if the profile is too large for a QR code. Each
 * field but the hexadecimal hash is in unpadded base64url, and the profile is compressed with zlib.
 *
 * @param profileText the input of {@link VenueProfile#parseProfile}
 * @param radioUri {@code multicast://GROUP:PORT}
 */
public record JoinLink(String profileText, String ticketToken, URI radioUri) {
  private static final String PREFIX = "gareplay://join/";
  private static final Pattern LINK =
      Pattern.compile(PREFIX + "([\\w-]+)/([\\w-]+)/([\\w-]+)(?:/([0-9a-f]{64}))?");
  private static final Pattern RADIO_URI =
      Pattern.compile("multicast://2(2[4-9]|3\\d)(\\.(25[0-5]|2[0-4]\\d|1?\\d?\\d)){3}:\\d{1,5}");
  private static final int MAX_PROFILE_BYTES = 1 << 20;
  private static final int DOWNLOAD_TIMEOUT_MS = 15_000;

  public JoinLink {
    if (!RADIO_URI.matcher(radioUri.toString()).matches()
        || radioUri.getPort() < 1
        || radioUri.getPort() > 65535) {
      throw new IllegalArgumentException(
          "radio is " + radioUri + ", expected multicast://GROUP:PORT with an IPv4 group");
    }
  }

  /**
   * Parses {@code link}, and downloads the profile if the link holds only its URL.
   *
   * @throws IllegalArgumentException if the link is malformed
   * @throws IOException if the profile is damaged, is unavailable or has another hash
   */
  public static JoinLink resolveLink(String link) throws IOException {
    Matcher fields = LINK.matcher(link.trim());
    if (!fields.matches()) {
      throw new IllegalArgumentException("the link is incomplete, or is not a GaReplay join link");
    }
    byte[] profile =
        fields.group(4) == null
            ? inflateProfile(Base64.getUrlDecoder().decode(fields.group(3)))
            : downloadProfile(URI.create(decodeText(fields.group(3))), fields.group(4));
    return new JoinLink(
        new String(profile, StandardCharsets.UTF_8),
        decodeText(fields.group(1)),
        URI.create(decodeText(fields.group(2))));
  }

  /** Returns a link that holds the whole profile. */
  public String formatLink() {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(compressed)) {
      output.write(profileText.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return formatPrefix() + encodeBytes(compressed.toByteArray());
  }

  /** Returns a link that holds the hash of the profile, which {@code profileUrl} must serve. */
  public String formatShortLink(URI profileUrl) {
    checkProfileUrl(profileUrl);
    return formatPrefix()
        + encodeText(profileUrl.toString())
        + "/"
        + Sha256.hashBytes(profileText.getBytes(StandardCharsets.UTF_8));
  }

  private String formatPrefix() {
    return PREFIX + encodeText(ticketToken) + "/" + encodeText(radioUri.toString()) + "/";
  }

  private static byte[] inflateProfile(byte[] compressed) throws IOException {
    try {
      return readProfile(new InflaterInputStream(new ByteArrayInputStream(compressed)));
    } catch (IOException e) {
      throw new IOException("the link's profile is damaged: " + e.getMessage(), e);
    }
  }

  private static byte[] downloadProfile(URI url, String expectedHash) throws IOException {
    checkProfileUrl(url);
    URLConnection connection = url.toURL().openConnection();
    connection.setConnectTimeout(DOWNLOAD_TIMEOUT_MS);
    connection.setReadTimeout(DOWNLOAD_TIMEOUT_MS);
    byte[] profile;
    try {
      profile = readProfile(connection.getInputStream());
    } catch (IOException e) {
      throw new IOException("cannot download the profile " + url + ": " + e, e);
    }
    if (!Sha256.hashBytes(profile).toString().equals(expectedHash)) {
      throw new IOException("the profile at " + url + " is not the one that the link names");
    }
    return profile;
  }

  private static void checkProfileUrl(URI url) {
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "the profile URL is " + url + ", expected https://HOST/PATH");
    }
  }

  private static byte[] readProfile(InputStream input) throws IOException {
    try (input) {
      ByteArrayOutputStream profile = new ByteArrayOutputStream();
      byte[] buffer = new byte[8192];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        profile.write(buffer, 0, count);
        if (profile.size() > MAX_PROFILE_BYTES) {
          throw new IOException("it exceeds " + MAX_PROFILE_BYTES + " bytes");
        }
      }
      return profile.toByteArray();
    }
  }

  private static String encodeText(String text) {
    return encodeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static String decodeText(String field) {
    return new String(Base64.getUrlDecoder().decode(field), StandardCharsets.UTF_8);
  }
}
