package dev.tallymark.bench.run;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node is killed or paused at one of the measured seconds, and is back some seconds later.
 * Written like {@code kill:t0@20+5}. Without the last number it is lost for the rest of the run.
 */
public record Incident(boolean kill, String node, int second, int lasting) {
  private static final Pattern FORM =
      Pattern.compile("(kill|pause):([\\w-]+)@(\\d{1,6})(?:\\+(\\d{1,6}))?");
  private static final int FOR_GOOD = -1;

  public static Incident parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "an incident is written like kill:t0@20+5 or pause:d003-a@10+2");
    }
    return new Incident(
        parts.group(1).equals("kill"),
        parts.group(2),
        Integer.parseInt(parts.group(3)),
        parts.group(4) == null ? FOR_GOOD : Integer.parseInt(parts.group(4)));
  }

  public boolean ends() {
    return lasting != FOR_GOOD;
  }
}
