package dev.tallymark.server.http;

import dev.tallymark.seal.Time;
import java.math.BigDecimal;

/** Prometheus's text format. A family is named, and then all of its samples follow. */
final class Exposition {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();
  private String family = "";

  Exposition gauge(String name, String help) {
    return family(name, "gauge", help);
  }

  Exposition counter(String name, String help) {
    return family(name, "counter", help);
  }

  Exposition histogram(String name, String help) {
    return family(name, "histogram", help);
  }

  /** {@code labels} are names and values in turn. */
  Exposition value(long value, String... labels) {
    return sample("", Long.toString(value), labels);
  }

  Exposition flag(boolean holds, String... labels) {
    return value(holds ? 1 : 0, labels);
  }

  /** Milliseconds, as seconds. The two ends of time are infinite. */
  Exposition millis(long millis, String... labels) {
    return sample("", seconds(millis), labels);
  }

  Exposition sample(String suffix, String value, String... labels) {
    text.append(family).append(suffix);
    for (int i = 0; i < labels.length; i += 2) {
      text.append(i == 0 ? '{' : ',').append(labels[i]).append("=\"");
      text.append(labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n"));
      text.append(i + 2 < labels.length ? "\"" : "\"}");
    }
    text.append(' ').append(value).append('\n');
    return this;
  }

  void append(Exposition other) {
    text.append(other.text);
  }

  static String seconds(long millis) {
    if (millis == Time.NEVER || millis == Time.FOR_EVER) {
      return millis < 0 ? "-Inf" : "+Inf";
    }
    return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString();
  }

  private Exposition family(String name, String type, String help) {
    family = name;
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
