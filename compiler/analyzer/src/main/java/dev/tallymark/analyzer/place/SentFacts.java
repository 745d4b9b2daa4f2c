package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A send of the depots that has a tuple for each fact that it selects.
 *
 * @param rows the guards that those facts meet, and the columns of them that leave
 * @param hasMost whether hardly any fact that meets the guards is left out
 */
public record SentFacts(
    ArrangementSpec rows, boolean isArranged, boolean hasMost, boolean isNarrow) {
  /** By relation, for a plan that is laid out for a fleet. The depots may send others too. */
  public static Map<String, SentFacts> of(Plan plan) {
    Stage depots = plan.stages().getFirst();
    List<Step> steps = stepsAtDepots(plan);
    Namespace names = namesAtDepots(plan);
    Feeds feeds = Feeds.of(Steps.program(steps, names));
    var narrowness = new Narrowness(feeds, names);
    var arranged = new HashMap<String, ArrangementSpec>();
    for (Stage stage : plan.stages()) {
      stage
          .tables()
          .forEach(
              table ->
                  table.arranged().ifPresent(spec -> arranged.put(table.relation().name(), spec)));
    }
    var sent = new LinkedHashMap<String, SentFacts>();
    for (Send send : depots.sends()) {
      boolean isNarrow = narrowness.isNarrow(send.relation());
      if (arranged.get(send.relation()) instanceof ArrangementSpec spec) {
        sent.put(send.relation(), new SentFacts(spec, true, true, isNarrow));
      } else {
        StreamSelection.of(send.relation(), steps, feeds, names)
            .ifPresent(
                one ->
                    sent.put(
                        send.relation(),
                        new SentFacts(one.shown(), false, one.keepsMostGuardedRows(), isNarrow)));
      }
    }
    return sent;
  }

  /** For the relations of the depots' stage. */
  public static Narrowness narrownessIn(Plan plan) {
    Namespace names = namesAtDepots(plan);
    return new Narrowness(Feeds.of(Steps.program(stepsAtDepots(plan), names)), names);
  }

  private static List<Step> stepsAtDepots(Plan plan) {
    return plan.stages().getFirst().strata().stream().flatMap(List::stream).toList();
  }

  private static Namespace namesAtDepots(Plan plan) {
    var relations = new LinkedHashMap<String, Relation>();
    plan.stages()
        .getFirst()
        .tables()
        .forEach(table -> relations.put(table.relation().name(), table.relation()));
    return new Namespace(new Program(plan.schema(), relations, List.of(), List.of()));
  }
}
