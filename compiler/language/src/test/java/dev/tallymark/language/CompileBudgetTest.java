package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CompileBudgetTest {
  private static final Source SOURCE = new Source("p.dl", "");
  private static final Term X = new Term.Variable("x", Type.NUMBER);

  @Test
  void aPassThatOnlyMatchesPatternsIsRefusedOrCancelled() {
    Supplier<Result<String>> endless =
        () -> {
          while (X instanceof Term.Variable(String name, _) && !name.isEmpty()) {
            Thread.onSpinWait();
          }
          return Result.of("", List.of());
        };
    assertRefused(endless);
    Runnable cancel =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> new CompileBudget(Long.MAX_VALUE, cancel).limit(SOURCE, endless))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void aTermCostsItsSizeAsATree() {
    assertRefused(
        () -> {
          Term term = X;
          for (int i = 0; i < 60; i++) {
            term = new Term.Call(Functor.ADD, List.of(term, term), Type.NUMBER);
          }
          return Result.of("", List.of());
        });
  }

  private static void assertRefused(Supplier<Result<String>> passes) {
    assertThat(new CompileBudget(1_000_000, () -> {}).limit(SOURCE, passes).diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("too-large");
  }
}
