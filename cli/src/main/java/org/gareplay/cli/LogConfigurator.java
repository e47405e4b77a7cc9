package org.gareplay.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;

/**
 * Sends logs to standard error: text with key-value pairs, or one JSON object per line if {@code
 * GAREPLAY_LOG_FORMAT} is {@code json}. {@code GAREPLAY_LOG_LEVEL} sets the level of GaReplay's own
 * loggers; libraries log warnings only.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  /** Control characters are replaced, so that a user's text cannot forge a log line. */
  private static final String TEXT_PATTERN =
      "%d{HH:mm:ss.SSS} %-5level %logger{0}: %replace(%msg %kvp){'\\p{Cntrl}', ' '}%n";

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    Encoder<ILoggingEvent> encoder =
        "json".equalsIgnoreCase(System.getenv("GAREPLAY_LOG_FORMAT"))
            ? createJsonEncoder()
            : createTextEncoder();
    encoder.setContext(loggerContext);
    encoder.start();

    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();

    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    Level level = Level.toLevel(System.getenv("GAREPLAY_LOG_LEVEL"), Level.INFO);
    root.setLevel(level.isGreaterOrEqual(Level.WARN) ? level : Level.WARN);
    root.addAppender(appender);
    loggerContext.getLogger("org.gareplay").setLevel(level);
    // MicroRaft warns about every election and retry; the origin logs its own state changes.
    loggerContext
        .getLogger("io.microraft")
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.ERROR : Level.INFO);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Encoder<ILoggingEvent> createTextEncoder() {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern(TEXT_PATTERN);
    return encoder;
  }

  private static Encoder<ILoggingEvent> createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithMDC(false);
    return encoder;
  }
}
