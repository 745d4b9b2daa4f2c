package dev.tallymark.node.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestrictionsTest {
  @Test
  void aRestrictedProgramAdmitsOnlyListsOfItsOwnReaders() {
    Restrictions held = Restrictions.NONE.withReaders("hidden", groups("audit", "finance"));

    assertThat(held.admitsAll("open", Optional.empty())).isTrue();
    assertThat(held.admitsAll("hidden", groups("finance"))).isTrue();
    assertThat(held.admitsAll("hidden", groups())).isTrue();
    assertThat(held.admitsAll("hidden", groups("finance", "sales"))).isFalse();
    assertThat(held.admitsAll("hidden", Optional.empty())).isFalse();
  }

  private static Optional<Groups> groups(String... names) {
    return Optional.of(Groups.of(List.of(names)));
  }
}
