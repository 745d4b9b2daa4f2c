package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.RunawayGuard;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.server.Json;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A {@link View} of the programs: how far each has come, and its cost against its quotas. */
final class CostsJson {
  private CostsJson() {}

  /** Of the programs that are {@code withheld}, it shows only the name and the author. */
  static ObjectNode of(View view, Quotas quotas, long now, Set<String> withheld) {
    Map<Long, RunawayGuard.Bill> bills = bills(view);
    ObjectNode json = Json.object().put("now", now);
    ArrayNode list = json.putArray("programs");
    for (Deployment program : view.fleet().programs().values()) {
      if (QuestionName.isQuestion(program.name())) {
        continue;
      }
      if (withheld.contains(program.name())) {
        list.add(ProgramCalls.nameAndAuthor(program));
        continue;
      }
      View.Output output = requireNonNull(view.outputs().get(program.id()));
      ObjectNode one =
          list.addObject()
              .put("name", program.name())
              .put("id", program.id())
              .put("author", program.author())
              .put("priority", program.priority().word())
              .put("through", FleetJson.time(output.progress()))
              .put("answers", output.answers());
      one.setAll(StartJson.of(program));
      one.set(
          "readers",
          GroupsJson.json(view.fleet().revisions().restrictions().readersOf(program.name())));
      one.put("first_start", StartJson.orNull(program.requestedStart().start()));
      output.suspended().ifPresent(reason -> one.put("suspended", reason));
      if (bills.get(program.id()) instanceof RunawayGuard.Bill bill) {
        one.putObject("cost")
            .put("work", bill.work())
            .put("state_bytes", bill.stateBytes())
            .put("work_owed", bill.workOwed())
            .put("work_quota", quotas.work() * program.quotas())
            .put("output_owed", bill.outputOwed())
            .put("output_quota", quotas.outputBytes() * program.quotas());
      }
    }
    return json;
  }

  static Set<String> withheldFrom(Bearer bearer, View view) {
    var rights = new ReadRights(bearer, view.fleet().revisions().restrictions());
    return view.fleet().programs().values().stream()
        .filter(program -> !rights.mayRead(program))
        .map(Deployment::name)
        .collect(Collectors.toSet());
  }

  /** Twins repeat each other's work, and shards divide it. */
  private static Map<Long, RunawayGuard.Bill> bills(View view) {
    var all = new HashMap<Long, RunawayGuard.Bill>();
    for (Map<String, TwinView> twins : view.shards()) {
      var shard = new HashMap<Long, RunawayGuard.Bill>();
      twins.values().stream()
          .flatMap(twin -> twin.costs().stream())
          .forEach(
              cost -> shard.merge(cost.program(), cost.bill(), (a, b) -> join(a, b, Math::max)));
      shard.forEach((program, bill) -> all.merge(program, bill, (a, b) -> join(a, b, Long::sum)));
    }
    return all;
  }

  // A quota holds at each twin by itself, so the largest debt counts.
  private static RunawayGuard.Bill join(
      RunawayGuard.Bill a, RunawayGuard.Bill b, LongBinaryOperator total) {
    return new RunawayGuard.Bill(
        total.applyAsLong(a.work(), b.work()),
        total.applyAsLong(a.stateBytes(), b.stateBytes()),
        Math.max(a.workOwed(), b.workOwed()),
        Math.max(a.outputOwed(), b.outputOwed()));
  }
}
