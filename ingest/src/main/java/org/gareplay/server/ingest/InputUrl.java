package org.gareplay.server.ingest;

import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A URL, divided as ffmpeg divides it. {@link java.net.URI} refuses much that ffmpeg accepts. Every
 * part but the scheme, the host and the port may be a secret.
 */
final class InputUrl {
  private static final Pattern URL =
      Pattern.compile(
          "(?<scheme>[a-zA-Z][\\w+.-]*)://(?:(?<user>[^/?#]*)@)?(?<address>[^/?#]*)(?<suffix>.*)",
          Pattern.DOTALL);
  private static final Pattern ADDRESS =
      Pattern.compile("(?<host>\\[[^]]*]|[^:]*)(?::(?<port>\\d{1,5}))?");

  /** Shorter texts, such as the values of numeric options, occur in any message. */
  private static final int MIN_SECRET_LENGTH = 4;

  private final String text;
  private final String scheme;
  private final @Nullable String user;
  private final String address;
  private final String suffix;

  private InputUrl(String text, Matcher url) {
    this.text = text;
    scheme = url.group("scheme").toLowerCase(Locale.ROOT);
    user = url.group("user");
    address = url.group("address");
    suffix = url.group("suffix");
  }

  /** Returns null if {@code text} has no URL. */
  static @Nullable InputUrl parseUrl(String text) {
    Matcher url = URL.matcher(text);
    return url.find() ? new InputUrl(text, url) : null;
  }

  /** Refuses a URL in which ffmpeg would take a part of the password for the host or the port. */
  void checkAddress() throws InvalidVideoException {
    if (!ADDRESS.matcher(address).matches() || (user != null && suffix.contains("@"))) {
      throw new InvalidVideoException(
          "the host or port of the "
              + scheme
              + ":// URL is invalid or ambiguous; in a password or path, write / as %2F, ? as %3F,"
              + " # as %23 and @ as %40");
    }
  }

  String getScheme() {
    return scheme;
  }

  String getHost() {
    Matcher parts = ADDRESS.matcher(address);
    return parts.matches() ? parts.group("host") : "";
  }

  int getPort(int defaultPort) {
    Matcher parts = ADDRESS.matcher(address);
    return parts.matches() && parts.group("port") != null
        ? Integer.parseInt(parts.group("port"))
        : defaultPort;
  }

  /** Returns the URL without secrets. Before a later @, the port may be a password's start. */
  String getName() {
    return scheme + "://" + (suffix.contains("@") ? getHost() : address);
  }

  /** Returns what follows the application's name in an RTMP URL, or "". */
  String getStreamKey() {
    int index = suffix.lastIndexOf('/');
    return index > 0 ? suffix.substring(index + 1) : "";
  }

  /** Returns the first value of a query parameter, or null. */
  @Nullable String getParameter(String name) {
    return listParameters().stream()
        .filter(parameter -> isNamed(parameter, name))
        .map(InputUrl::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Decodes a query's value, in which a percent sign without two hexadecimal digits is literal. */
  static String decodeValue(String value) {
    return URLDecoder.decode(
        value.replaceAll("%(?!\\p{XDigit}{2})", "%25"), StandardCharsets.UTF_8);
  }

  /** Returns the URL without any value of the query parameter {@code name}. */
  String removeParameter(String name) {
    int index = text.indexOf('?');
    String query =
        listParameters().stream()
            .filter(parameter -> !isNamed(parameter, name))
            .collect(Collectors.joining("&"));
    return index < 0 ? text : text.substring(0, index) + (query.isEmpty() ? "" : "?" + query);
  }

  boolean isLoopback() {
    return matchesAddresses(InetAddress::isLoopbackAddress);
  }

  boolean isMulticast() {
    return matchesAddresses(InetAddress::isMulticastAddress);
  }

  private boolean matchesAddresses(Predicate<InetAddress> condition) {
    try {
      // InetAddress resolves "" to loopback, but ffmpeg binds all interfaces.
      return !getHost().isEmpty()
          && Arrays.stream(InetAddress.getAllByName(getHost())).allMatch(condition);
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Removes this URL from {@code message}, and masks each secret that a server may have echoed. */
  String removeSecrets(String message) {
    List<String> secrets = new ArrayList<>();
    secrets.add(user == null ? "" : user.substring(user.indexOf(':') + 1));
    secrets.add(scheme.startsWith("rtmp") ? getStreamKey() : "");
    listParameters().forEach(parameter -> secrets.add(getValue(parameter)));
    String redacted = message.replace(text + ": ", "").replace(text, getName());
    for (String secret : secrets) {
      redacted = secret.length() < MIN_SECRET_LENGTH ? redacted : redacted.replace(secret, "***");
    }
    return redacted;
  }

  private List<String> listParameters() {
    int index = suffix.indexOf('?');
    return index < 0 ? List.of() : List.of(suffix.substring(index + 1).split("&", -1));
  }

  private static boolean isNamed(String parameter, String name) {
    return parameter.equals(name) || parameter.startsWith(name + "=");
  }

  private static String getValue(String parameter) {
    return parameter.substring(parameter.indexOf('=') + 1);
  }
}
