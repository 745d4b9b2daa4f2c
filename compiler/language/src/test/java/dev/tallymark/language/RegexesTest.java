package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tallymark.language.core.Regexes;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout only turns a hang into a failure. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexesTest {
  private static final List<String> PIECES =
      List.of(
          ("a b . ^ $ ( ( ( ) ) ) (?: (?i) (?i: (?s) (?P<n> | * + ? {9} {3,} {0,7} {0} {12,30} { } [ [^ ] ]"
                  + " - \\ \\Q \\E \\Q\\E \\( \\) \\] \\d \\pL \\p{Greek} \\x{29} \\x41 [:alpha:] [: :]"
                  + " \\x{1c80} \\x{00001c81} ᲀ ж 日 😀")
              .split(" ", -1));

  @Test
  void theSizeBoundsWhatIsCompiled() {
    var random = new Random(1);
    int compiled = 0;
    for (int i = 0; i < 300_000; i++) {
      var text = new StringBuilder();
      random.ints(random.nextInt(12), 0, PIECES.size()).forEach(n -> text.append(PIECES.get(n)));
      String pattern = text.toString();
      long size = Regexes.size(pattern);
      try {
        if (size <= Regexes.MAX_SIZE) {
          assertThat((long) Regexes.compile(pattern).programSize())
              .as(pattern)
              .isLessThanOrEqualTo(size);
          compiled++;
        }
      } catch (PatternSyntaxException _) {
        // Most random patterns are malformed. They only have to end.
      }
    }
    assertThat(compiled).isGreaterThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[A-Z]{2}\\d{9}[A-Z]{2}", "(?i)(жук|日本)\\pL+.{0,1000}", "(a{30}b){30}"})
  void usualPatternsFit(String pattern) {
    assertThat(Regexes.size(pattern)).isLessThanOrEqualTo(Regexes.MAX_SIZE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?:a?){%d}", "(a?){%d}", "((a*)*){0,%d}", "(){%d}(){1000}", "(|a){%d}"})
  void theLargestPatternsFitInAStackOfOneMebibyte(String form) throws Exception {
    int times = 1_000;
    while (times > 0 && Regexes.size(form.formatted(times)) > Regexes.MAX_SIZE) {
      times--;
    }
    String pattern = form.formatted(times);
    var match = new FutureTask<>(() -> Regexes.compile(pattern).matches(""));
    Thread.ofPlatform().stackSize(1 << 20).start(match);
    assertThat(match.get()).isTrue();
  }

  /** RE2J follows a letter's cases until it is back at the letter, which it may never be. */
  @Test
  void everyLetterWhoseCasesFormNoCycleIsRefused() throws ReflectiveOperationException {
    Method nextCase =
        Class.forName(Pattern.class.getPackageName() + ".Unicode")
            .getDeclaredMethod("simpleFold", int.class);
    nextCase.setAccessible(true);
    for (int letter = 0; letter <= Character.MAX_CODE_POINT; letter++) {
      int other = (int) nextCase.invoke(null, letter);
      for (int steps = 0; other != letter && steps < 10; steps++) {
        other = (int) nextCase.invoke(null, other);
      }
      if (other != letter) {
        assertThat(Regexes.size("(?i)" + Character.toString(letter)))
            .isGreaterThan(Regexes.MAX_SIZE);
      }
    }
  }
}
