package dev.tallymark.cli.source;

import dev.tallymark.input.TimeRule;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code --time-unit} of each command that reads facts or tables. */
public final class TimeUnitOption {
  static final class Converter implements ITypeConverter<TimeRule> {
    @Override
    public TimeRule convert(String unit) {
      return TimeRule.named(unit)
          .orElseThrow(() -> new TypeConversionException("it is " + TimeRule.NAMES));
    }
  }

  @Option(
      names = "--time-unit",
      paramLabel = "UNIT",
      converter = Converter.class,
      defaultValue = TimeRule.DEFAULT_OF_OPTION,
      description =
          "Of the numbers that are times in CSV or JSON: s, ms, us or ns. Only ms allows years outside 2000 to 2099. Default: $TALLYMARK_TIME_UNIT, or else unknown, which takes milliseconds of those years.")
  private TimeRule rule = TimeRule.UNKNOWN;

  public TimeRule rule() {
    return rule;
  }
}
