package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.Sums;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Oracle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Sums beside references, over facts that agree in all the columns which the rules name. */
class SumsOverReferencesTest {
  private static final String SCHEMA =
      """
      .stream sale(parcel: symbol, depot: symbol owner, at: time clock, route: symbol, grams: number)
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, route: symbol)
      .reference fee(route: symbol key, kind: symbol key, at: time clock, pence: number)
      .reference line(route: symbol key, at: time clock, kind: symbol, miles: number)
      """;

  private static final String SALE = "sale{route: r, at: t}, t < 9";

  private final Random random = new Random(61);
  private final OfficeFleet fleet =
      new OfficeFleet(Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow(), 1, 2, 2, 2)
          .withOffice();

  SumsOverReferencesTest() {
    fleet.change("fee", false, "R1", "toll", Reference.BEGINNING, 100L);
    fleet.change("fee", false, "R1", "fuel", Reference.BEGINNING, 30L);
    fleet.change("fee", false, "R1", "tax", Reference.BEGINNING, 30L);
    fleet.change("line", false, "R1", Reference.BEGINNING, "toll", 7L);
    for (long parcel = 0; parcel < 12; parcel++) {
      fleet.send("sale", "P" + parcel, "d00" + parcel % 2, 1 + parcel % 3 / 2, "R1", 2L);
      fleet.send("scan", "P" + parcel, "d000", 1L, "R1");
    }
  }

  @Test
  void eachFactCountsOnceForEachKeyThatGivesAValue() {
    var totals = new LinkedHashMap<String, Long>();
    totals.put("sum x : { " + SALE + ", fee{route: r, pence: x} @ t }", 12 * 160L);
    totals.put("sum x : { " + SALE + ", fee{route: r, kind: _k, pence: x} @ t }", 12 * 160L);
    totals.put(
        "sum x : { " + SALE + ", y = x, x = sum z : { fee{route: r, pence: z} @ t } }", 1920L);
    totals.put(
        "sum x * m : { " + SALE + ", fee{route: r, pence: x} @ t, line{route: r, miles: m} @ t }",
        12 * 160L * 7);
    totals.put(
        "sum x : { " + SALE + ", line{route: r, kind: k} @ t, fee{kind: k, pence: x} @ t }",
        12 * 100L);
    totals.put(
        "sum x * g : { sale{route: r, at: t, grams: g}, t < 9, fee{route: r, pence: x} @ t }",
        12 * 160L * 2);
    totals.put("sum 5 : { " + SALE + ", count : { fee{route: r} @ t } > 0 }", 12 * 5L);
    totals.put("sum g : { sale{route: r, at: t, grams: g}, t < 9, fee{route: r} @ t }", 12 * 2L);
    totals.put("sum x : { line{route: r} @ 5, fee{route: r, pence: x} @ 5 }", 160L);
    Map<String, Deployment> programs = deployAndClose(List.copyOf(totals.keySet()));

    programs.forEach(
        (sum, program) -> {
          assertThat(isRefused(sum)).as(sum).isFalse();
          assertThat(fleet.rows(program)).as(sum).containsExactly(List.of(totals.get(sum)));
        });
  }

  @Test
  void aSumThatDoesNotSayWhoseRowsMeetTheKeysIsRefused() {
    assertThat(
            List.of(
                "sum x : { sold(_, r, t), t < 9, fee{route: r, pence: x} @ t }",
                "sum 5 : { sold(_, r, t), t < 9, fee{route: r} @ t }",
                "sum x : { " + SALE + ", scan{route: r, at: t}, fee{route: r, pence: x} @ t }"))
        .allMatch(this::isRefused);
  }

  @Test
  void randomSumsAreThoseOfTheNaiveEvaluator() {
    fleet.change("fee", true, "R1", "tax", 1L, 0L);
    fleet.change("fee", false, "R2", "tax", Reference.BEGINNING, 30L);
    fleet.send("sale", "P0", "d000", 2L, "R2", 30L);
    var sums = new ArrayList<String>();
    while (sums.size() < 60) {
      sums.add(randomSum());
    }
    deployAndClose(sums.stream().distinct().toList())
        .forEach(
            (sum, program) ->
                assertThat(fleet.rows(program))
                    .as(sum)
                    .containsExactlyInAnyOrderElementsOf(
                        new Oracle(SCHEMA, Map.of(), text(sum), 0)
                            .model(fleet.facts, 100)
                            .get("o")));
  }

  private String randomSum() {
    var body = new ArrayList<String>();
    var value = new ArrayList<>(List.of("1"));
    for (int atom = 0; atom < 2 + random.nextInt(2); atom++) {
      String form =
          atom == 0
              ? any("sale{route: r, at: t, grams: $}", "scan{route: r, at: t}", "sold(_, r, t)")
              : any(
                  "fee{route: r, pence: $} @ t",
                  "fee{route: r, pence: $} @ t",
                  "fee{route: r, kind: k, pence: $} @ t",
                  "fee{kind: k, pence: $} @ t",
                  "line{route: r, kind: k, miles: $} @ t",
                  "$ = max z : { fee{route: r, pence: z} @ t }",
                  "rate(r, _, $)",
                  "scan{route: r, at: t}");
      boolean gives = form.contains("$") && (form.startsWith("$") || random.nextInt(3) > 0);
      body.add(form.replace("$", gives ? "v" + atom : "_"));
      if (gives) {
        value.add("v" + atom);
      }
    }
    return any(
            "sum %s : { %s, t < 9 }",
            "sum %s : { %s, t < 9 }", "to_number(mean %s : { %s, t < 9 })")
        .formatted(String.join(" + ", value), String.join(", ", body));
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private Map<String, Deployment> deployAndClose(List<String> sums) {
    var programs = new LinkedHashMap<String, Deployment>();
    sums.forEach(sum -> programs.put(sum, fleet.deploy("p" + programs.size(), text(sum))));
    fleet.close(100, "d000", "d001", OfficeFleet.OFFICE);
    fleet.nodes.world.run(30_000);
    return programs;
  }

  private boolean isRefused(String sum) {
    var source = new Source("p.dl", text(sum));
    return !Sums.refusals(Language.check(fleet.nodes.genesis().schema(), source).orElseThrow())
        .isEmpty();
  }

  private static String text(String sum) {
    return """
    .decl sold(parcel: symbol, route: symbol, at: time)
    sold(p, r, t) :- sale{parcel: p, route: r, at: t}.
    .decl rate(route: symbol, kind: symbol, pence: number)
    rate("R1", "day", 4). rate("R1", "night", 4). rate("R1", "rush", 9).
    .decl o(n: number) .output o
    o(n) :- n = %s.
    """
        .formatted(sum);
  }
}
