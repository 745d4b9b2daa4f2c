package dev.tallymark.bench.run;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * From one of the measured seconds, for some seconds, a depot's scanners go on but cannot reach it,
 * so it takes nothing and closes nothing. Written like {@code d007@10+180}.
 */
public record Outage(String depot, int second, int lasting) {
  private static final Pattern FORM = Pattern.compile("(d(\\d{3,6}))@(\\d{1,6})\\+(\\d{1,6})");

  public static Outage parse(String text, int depots, int measuredSeconds) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) >= depots) {
      throw new IllegalArgumentException(
          "an outage is written like d007@10+180, with a depot of the fleet");
    }
    var outage =
        new Outage(
            parts.group(1), Integer.parseInt(parts.group(3)), Integer.parseInt(parts.group(4)));
    if (outage.second + outage.lasting >= measuredSeconds) {
      throw new IllegalArgumentException("the outage must end within --seconds");
    }
    return outage;
  }
}
