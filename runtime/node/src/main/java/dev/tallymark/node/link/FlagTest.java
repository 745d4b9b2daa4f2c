package dev.tallymark.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.plan.PrefixPattern;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Substring;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Works a {@link ValueFlag} out from facts. Any thread may use it. */
public final class FlagTest {
  private final ValueFlag flag;
  private final byte[] text;
  private final @Nullable PrefixPattern pattern;

  public FlagTest(ValueFlag flag) {
    this.flag = flag;
    text = flag.text().getBytes(UTF_8);
    pattern = flag.isPattern() ? PrefixPattern.of(flag.text()).orElseThrow() : null;
  }

  /** {@code starts} is as {@link Values#locate} fills it. */
  public boolean holds(byte[] fact, int[] starts) {
    int end = starts[flag.column() + 1];
    return holds(fact, end - Values.symbolLength(fact, starts[flag.column()]), end);
  }

  public boolean holds(byte[] utf8, int from, int to) {
    if (pattern != null) {
      return pattern.matches(utf8, from, to);
    }
    Substring part = Substring.of(utf8, from, to, flag.start(), flag.length());
    return Arrays.equals(utf8, part.from(), part.to(), text, 0, text.length);
  }
}
