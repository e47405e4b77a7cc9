package org.gareplay.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * The public description of a venue that an app ships, as {@code gareplay profile} prints it. It
 * holds no secret, but it is the app's root of trust.
 *
 * @param edgeAddresses indexed by edge identifier
 * @param caCertificateBase64 the PEM certificate of the only authority that may identify an edge or
 *     an origin replica
 * @param radio the radio that the edges assume when they plan airtime
 * @param originApis the base URL at which fans reach each origin replica
 */
public record VenueProfile(
    VenueMap map,
    List<InetSocketAddress> edgeAddresses,
    String originPublicKeyHex,
    String caCertificateBase64,
    RadioProfile radio,
    List<URI> originApis) {
  private static final String FORMAT_VERSION = "1";
  private static final String NUMBER = "(-?\\d+(?:\\.\\d+)?(?:E-?\\d+)?)";
  private static final RadioProfile DEFAULT_RADIO = new RadioProfile(20, Rate.MBPS_54, 15);

  /** Creates a profile with the default radio and without origin replicas. */
  public VenueProfile(
      VenueMap map,
      List<InetSocketAddress> edgeAddresses,
      String originPublicKeyHex,
      String caCertificateBase64) {
    this(
        map,
        edgeAddresses,
        originPublicKeyHex,
        caCertificateBase64,
        DEFAULT_RADIO,
        Collections.emptyList());
  }

  /**
   * Parses the output of {@link #formatProfile}, which has the syntax of {@link Properties}.
   *
   * @throws NewerProfileException if the profile has a later format
   * @throws IllegalArgumentException naming the key that is missing or malformed
   */
  public static VenueProfile parseProfile(String text) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(text.replace("\uFEFF", "")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String version = matchValue(properties, "version", "[1-9]\\d*", FORMAT_VERSION).group();
    if (!version.equals(FORMAT_VERSION)) {
      throw new NewerProfileException(version, FORMAT_VERSION);
    }
    int edgesPerSector = parseCount(properties, "edges_per_sector");
    int blockCount = parseCount(properties, "block_count");
    int sectorCount = 0;
    List<VenueMap.Block> blocks = new ArrayList<>();
    for (int index = 0; index < blockCount; index++) {
      Matcher fields =
          matchValue(
              properties,
              "block." + index,
              NUMBER + " +" + NUMBER + " +(\\d{1,4})",
              "X_M Y_M SECTOR");
      int sector = Integer.parseInt(fields.group(3));
      String heightKey = "height." + index;
      double zM =
          properties.containsKey(heightKey)
              ? Double.parseDouble(matchValue(properties, heightKey, NUMBER, "Z_M").group())
              : 0;
      blocks.add(
          new VenueMap.Block(
              Double.parseDouble(fields.group(1)),
              Double.parseDouble(fields.group(2)),
              zM,
              sector));
      sectorCount = Math.max(sectorCount, sector + 1);
    }
    List<InetSocketAddress> edges = new ArrayList<>();
    for (int index = 0; index < sectorCount * edgesPerSector; index++) {
      Matcher fields = matchValue(properties, "edge." + index, "(\\S+) +(\\d{1,5})", "HOST PORT");
      edges.add(
          InetSocketAddress.createUnresolved(fields.group(1), Integer.parseInt(fields.group(2))));
    }
    List<URI> originApis = new ArrayList<>();
    for (int index = 0; properties.containsKey("origin." + index); index++) {
      originApis.add(
          URI.create(
              matchValue(properties, "origin." + index, "https?://[\\w.:\\[\\]-]+", "a base URL")
                  .group()));
    }
    return new VenueProfile(
        new VenueMap(blocks, edgesPerSector),
        edges,
        matchValue(properties, "origin_public_key", "\\p{XDigit}{64}", "64 hexadecimal digits")
            .group(),
        matchValue(properties, "ca_certificate", "[A-Za-z0-9+/=]+", "Base64").group(),
        properties.containsKey("radio") ? parseRadio(properties) : DEFAULT_RADIO,
        originApis);
  }

  public String formatProfile() {
    List<String> lines = new ArrayList<>();
    lines.add("version=" + FORMAT_VERSION);
    lines.add("origin_public_key=" + originPublicKeyHex);
    lines.add("ca_certificate=" + caCertificateBase64);
    lines.add(
        String.format(
            Locale.ROOT,
            "radio=%d %d %d %b %b %b",
            radio.widthMhz(),
            radio.maxRate().getMbps(),
            radio.maxPowerDbm(),
            radio.powerControl(),
            radio.rssi(),
            radio.rateControl()));
    if (!radio.aggregates()) {
      lines.add("radio_aggregation=false");
    }
    for (int index = 0; index < originApis.size(); index++) {
      lines.add("origin." + index + "=" + originApis.get(index));
    }
    lines.add("edges_per_sector=" + map.edgesPerSector());
    for (int index = 0; index < edgeAddresses.size(); index++) {
      InetSocketAddress edge = edgeAddresses.get(index);
      lines.add("edge." + index + "=" + edge.getHostString() + " " + edge.getPort());
    }
    lines.add("block_count=" + map.blocks().size());
    for (int index = 0; index < map.blocks().size(); index++) {
      VenueMap.Block block = map.blocks().get(index);
      lines.add("block." + index + "=" + block.xM() + " " + block.yM() + " " + block.sector());
      if (block.zM() != 0) {
        lines.add("height." + index + "=" + block.zM());
      }
    }
    return String.join("\n", lines) + "\n";
  }

  /** Returns one message for each key of the venue file that {@code actualRadio} contradicts. */
  public List<String> listRadioContradictions(RadioProfile actualRadio) {
    return RadioComparison.listContradictions(actualRadio, radio);
  }

  /** Returns a context that trusts only the venue's certificate authority. */
  public SSLContext createTlsContext() {
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null);
      byte[] certificate = Base64.getDecoder().decode(caCertificateBase64);
      trustStore.setCertificateEntry(
          "venue",
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(certificate)));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "venue profile: ca_certificate is not an X.509 certificate", e);
    }
  }

  private static RadioProfile parseRadio(Properties properties) {
    Matcher fields =
        matchValue(
            properties,
            "radio",
            "(20|40|80) +(6|9|12|18|24|36|48|54) +(-?\\d{1,2})"
                + " +(true|false) +(true|false) +(true|false)",
            "WIDTH_MHZ MAX_RATE_MBPS MAX_POWER_DBM POWER_CONTROL RSSI RATE_CONTROL");
    return new RadioProfile(
        Integer.parseInt(fields.group(1)),
        Rate.findAtMost(Integer.parseInt(fields.group(2))),
        Integer.parseInt(fields.group(3)),
        Boolean.parseBoolean(fields.group(4)),
        Boolean.parseBoolean(fields.group(5)),
        Boolean.parseBoolean(fields.group(6)),
        !properties.containsKey("radio_aggregation")
            || Boolean.parseBoolean(
                matchValue(properties, "radio_aggregation", "true|false", "true or false")
                    .group()));
  }

  private static int parseCount(Properties properties, String key) {
    return Integer.parseInt(matchValue(properties, key, "[1-9]\\d{0,3}", "1 to 9999").group());
  }

  private static Matcher matchValue(
      Properties properties, String key, String pattern, String expected) {
    String value = properties.getProperty(key, "").trim();
    Matcher matcher = Pattern.compile(pattern).matcher(value);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "venue profile: "
              + key
              + " is "
              + (value.isEmpty() ? "missing" : value)
              + ", expected "
              + expected);
    }
    return matcher;
  }
}
