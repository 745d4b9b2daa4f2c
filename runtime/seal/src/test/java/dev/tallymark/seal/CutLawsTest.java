package dev.tallymark.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class CutLawsTest {
  private static final List<String> DEPOTS = List.of("a", "b", "c", "d");
  private static final int STREAMS = 2;

  @Property(seed = "1")
  void aMeetCoversExactlyWhatBothCutsCover(
      @ForAll("cuts") Cut a, @ForAll("cuts") Cut b, @ForAll("needs") Need need) {
    assertThat(a.meet(b).covers(need)).isEqualTo(a.covers(need) && b.covers(need));
  }

  @Property(seed = "1")
  void aMeetIsTheGreatestLowerBound(
      @ForAll("cuts") Cut a, @ForAll("cuts") Cut b, @ForAll("cuts") Cut c) {
    assertThat(a.meet(b)).isEqualTo(b.meet(a));
    assertThat(a.includes(a.meet(b))).isTrue();
    Cut below = a.meet(b).meet(c);
    assertThat(a.meet(b).includes(below)).isTrue();
    assertThat(below).isEqualTo(a.meet(b.meet(c)));
  }

  @Property(seed = "1")
  void aCutCoversWhatACutThatItIncludesCovers(
      @ForAll("cuts") Cut a, @ForAll("cuts") Cut b, @ForAll("needs") Need need) {
    assertThat(!a.includes(b) || !b.covers(need) || a.covers(need)).isTrue();
  }

  @Property(seed = "1")
  void aCutCoversAUnionExactlyWhenItCoversBoth(
      @ForAll("cuts") Cut cut, @ForAll("needs") Need a, @ForAll("needs") Need b) {
    assertThat(cut.covers(a.and(b))).isEqualTo(cut.covers(a) && cut.covers(b));
  }

  @Property(seed = "1")
  void aUnionIsInTheCanonicalOrder(@ForAll("needs") Need a, @ForAll("needs") Need b) {
    assertThat(a.and(b))
        .isEqualTo(Need.of(Stream.concat(a.parts().stream(), b.parts().stream()).toList()));
  }

  @Property(seed = "1")
  void needsFormASemilattice(
      @ForAll("needs") Need a, @ForAll("needs") Need b, @ForAll("needs") Need c) {
    assertThat(a.and(b)).isEqualTo(b.and(a));
    assertThat(a.and(b).and(c)).isEqualTo(a.and(b.and(c)));
    assertThat(a.and(b).and(a)).isEqualTo(a.and(b));
    assertThat(a.and(Need.NOTHING)).isEqualTo(a);
  }

  @Property(seed = "1")
  void cutsAndNeedsSurviveTheWire(@ForAll("cuts") Cut cut, @ForAll("needs") Need need) {
    var out = new Out();
    cut.write(out);
    need.write(out);
    var in = new In(out.toBytes());
    assertThat(Cut.read(in)).isEqualTo(cut);
    assertThat(Need.read(in)).isEqualTo(need);
  }

  @Property(seed = "1")
  void levellingClaimsNothingNewAndKeepsWhatEveryDepotHasClosed(@ForAll("cuts") Cut cut) {
    Cut level = cut.levelled();
    assertThat(cut.includes(level)).isTrue();
    for (int stream = 0; stream < STREAMS; stream++) {
      assertThat(List.of(level.through(stream), level.furthest(stream)))
          .containsOnly(cut.through(stream));
    }
  }

  @Test
  void aDepotThatACutHasNotHeardOfIsAsFarAsTheSlowest() {
    Cut cut = Cut.level(new Roster(List.of("a", "b")), 1, 5).after(0, "a", 10);
    assertThat(cut.through(0, "new")).isEqualTo(5);
    assertThat(cut.resolve(0, Depots.named(List.of("a", "new")), 5)).isEqualTo(Depots.ALL);
  }

  @Test
  void orAsFarAsNoDepotCanHaveJoinedButNotPastTheFurthest() {
    Cut cut = Cut.level(new Roster(List.of("a", "b")), 1, 5).after(0, "a", 10);
    Depots group = Depots.named(List.of("a", "new"));
    assertThat(cut.withUnlistedThrough(8).through(0, group)).isEqualTo(8);
    assertThat(cut.withUnlistedThrough(99).through(0, "new")).isEqualTo(10);
    assertThat(cut.withUnlistedThrough(99).through(0, Depots.ALL)).isEqualTo(5);
    assertThat(cut.includes(cut.withUnlistedThrough(8))).isFalse();
    assertThat(cut.withUnlistedThrough(8).resolve(0, group, 8))
        .isEqualTo(Depots.named(List.of("a", Depots.UNLISTED)));
    assertThat(cut.withUnlistedThrough(8).awaited(0, group)).containsExactly("a", "b");
    assertThat(cut.withUnlistedThrough(10).awaited(0, group)).containsExactly("a");
  }

  @Test
  void anExcludedDepotIsPassedOnlyAsFarAsNoOtherCanHaveJoined() {
    Cut cut = Cut.level(new Roster(List.of("a", "b")), 1, 5).after(0, "a", 10);
    Depots others = new Depots.AllBut(List.of("b"));
    assertThat(cut.through(0, others)).isEqualTo(5);
    assertThat(cut.withUnlistedThrough(8).through(0, others)).isEqualTo(8);
    assertThat(cut.withUnlistedThrough(8).resolve(0, others, 5)).isEqualTo(Depots.ALL);
    assertThat(cut.withUnlistedThrough(8).resolve(0, others, 8))
        .isEqualTo(Depots.named(List.of("a", Depots.UNLISTED)));
  }

  @Property(seed = "1")
  void suchCutsKeepTheLaws(
      @ForAll("knowingCuts") Cut a, @ForAll("knowingCuts") Cut b, @ForAll("needs") Need need) {
    assertThat(!a.meet(b).covers(need) || (a.covers(need) && b.covers(need))).isTrue();
    assertThat(a.meet(b)).isEqualTo(b.meet(a));
    assertThat(a.includes(a.meet(b))).isTrue();
    aCutCoversWhatACutThatItIncludesCovers(a, b, need);
    cutsAndNeedsSurviveTheWire(a, need);
  }

  @Provide
  Arbitrary<Cut> knowingCuts() {
    return Combinators.combine(cuts(), times()).as((cut, time) -> cut.withUnlistedThrough(time));
  }

  @Test
  void aLevelCutCostsTheSameHoweverManyDepotsItHas() {
    var few = new Out();
    var many = new Out();
    Cut.level(new Roster(DEPOTS), 8, 1000).writeCloses(few);
    Cut.level(new Roster(IntStream.range(0, 1000).mapToObj(i -> "d" + i).toList()), 8, 1000)
        .writeCloses(many);
    assertThat(many.size()).isEqualTo(few.size());
  }

  @Provide
  Arbitrary<Cut> cuts() {
    return Combinators.combine(
            names(),
            times().list().ofSize(STREAMS * DEPOTS.size()),
            Arbitraries.longs().between(0, 4))
        .as(
            (names, times, horizon) ->
                new Cut(
                    new Roster(names),
                    STREAMS,
                    horizon,
                    (s, d) -> times.get(s * DEPOTS.size() + d)));
  }

  @Provide
  Arbitrary<Need> needs() {
    Arbitrary<Depots> depots =
        Arbitraries.oneOf(Arbitraries.just(Depots.ALL), names().map(Depots::named));
    return Combinators.combine(Arbitraries.integers().between(0, STREAMS - 1), times(), depots)
        .as(Need.Part::new)
        .list()
        .ofMaxSize(3)
        .map(Need::of);
  }

  private static Arbitrary<List<String>> names() {
    return Arbitraries.of(DEPOTS).list().ofMinSize(1).ofMaxSize(4);
  }

  private static Arbitrary<Long> times() {
    return Arbitraries.of(Time.NEVER, 1L, 2L, 3L, 3L, 4L, 4L, Time.FOR_EVER);
  }
}
