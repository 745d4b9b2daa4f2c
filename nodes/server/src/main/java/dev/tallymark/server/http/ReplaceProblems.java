package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.fleet.ProgramQuota;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.server.Json;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Words the ways in which a replacement or a new table can fail. */
final class ReplaceProblems {
  private static final int NAMED_IN_DETAIL = 20;
  private static final String UNCHANGED = " Nothing was changed.";

  private ReplaceProblems() {}

  /** {@code parameter} is the one that names the time. */
  static ReplaceOutcome.Done requireDone(
      Exchange exchange, ReplaceOutcome outcome, String parameter) {
    return switch (outcome) {
      case ReplaceOutcome.Done done -> done;
      case ReplaceOutcome.TooLate(var reached) -> throw tooLate(reached, parameter);
      case ReplaceOutcome.FarAhead(var reached) ->
          throw new Problem(
                  409,
                  "%s, which is far ahead, as after a fact with a wrong date or a close for a holiday. The change could take force only then.%s Delete such a program and add it again afterwards, or give a `%s` of %d to wait."
                      .formatted(
                          some(reached, "`%s` has had an answer at %d", ", and "),
                          UNCHANGED,
                          parameter,
                          Collections.max(reached.values())))
              .with("programs", Json.tree(reached.keySet()))
              .with("earliest", Json.tree(Collections.max(reached.values())));
      case ReplaceOutcome.CannotStart(var reasons) ->
          throw new Problem(422, some(reasons, "`%s`: %s", ". ") + "." + UNCHANGED)
              .with("programs", Json.tree(reasons.keySet()))
              .with("reasons", Json.tree(reasons));
      case ReplaceOutcome.Gone _ ->
          throw new Problem(404, "Somebody has just removed the program.");
      case ReplaceOutcome.Refused _ -> {
        exchange.requireAccess();
        throw new Problem(
            409,
            "Other changes to these programs kept coming between, or their answers kept passing the time that the fleet had chosen, or the catalog has no room."
                + UNCHANGED
                + " "
                + ProgramQuota.RULES);
      }
      case ReplaceOutcome.NoRoomForTable _ ->
          throw new Problem(
              409,
              "Later tables may take %d bytes together, compressed, and those that are still needed leave no room for this one. An old table goes once the facts of its time have expired."
                      .formatted(Revisions.MAX_TABLE_BYTES)
                  + UNCHANGED);
      case ReplaceOutcome.Silent(var nodes) ->
          throw Problem.unavailable(
              "every tally node must confirm that its subscribers have not passed the time, and no word came from %s. Nothing was changed"
                  .formatted(String.join(" or ", nodes)));
      case ReplaceOutcome.Unsure _ ->
          throw Problem.unavailable(
              "a tally node has restarted or was removed, so it is not yet known how far subscribers had come. Every depot must be heard, and the programs must work through what the depots hold, so a suspended one may need `handover=false`. Nothing was changed");
      case ReplaceOutcome.Unlisted(var programs) ->
          throw Problem.unavailable(
              "a twin of each shard must say which waits of `%s` are open on facts that have expired, and some gave no reply or have yet to catch up. Nothing was changed"
                  .formatted(String.join("` and `", programs)));
      case ReplaceOutcome.TooFewDepots _ ->
          throw Problem.unavailable(
              "half of the open depots must take note of the change, and fewer replied. Nothing was changed");
      case ReplaceOutcome.SwitchedOff(var depots) ->
          throw Problem.unavailable(
              "the new versions would stand still until they have read facts of %s, which closed ahead or left, and gave no reply. Switch those depots on, or give a later `%s`. Nothing was changed"
                  .formatted(String.join(" and ", depots), parameter));
      case ReplaceOutcome.Closed(long through) ->
          throw new Problem(
                  409,
                  "A site has closed through %d, so final answers may rest on the table of that time.%s Give a `%s` of %d or later, or leave it out."
                      .formatted(through, UNCHANGED, parameter, through))
              .with("programs", Json.tree(List.of()))
              .with("earliest", Json.tree(through));
      case ReplaceOutcome.Unknown _ -> throw Problem.noQuorum();
    };
  }

  private static Problem tooLate(SortedMap<String, Long> reached, String parameter) {
    long latest = Collections.max(reached.values());
    String advice =
        latest > LookBack.LAST_CLOCK
            ? " Every depot has closed for ever, so no time is left."
            : " Give a `%s` of %d or later, or leave it out.".formatted(parameter, latest);
    return new Problem(
            409,
            some(reached, "`%s` has had an answer or a progress at %d", ", and ")
                + "."
                + UNCHANGED
                + advice)
        .with("programs", Json.tree(reached.keySet()))
        .with("earliest", Json.tree(latest));
  }

  private static String some(SortedMap<String, ?> byProgram, String form, String between) {
    int more = byProgram.size() - NAMED_IN_DETAIL;
    return byProgram.entrySet().stream()
            .limit(NAMED_IN_DETAIL)
            .map(one -> form.formatted(one.getKey(), one.getValue()))
            .collect(Collectors.joining(between))
        + (more > 0 ? " (and %d more, in `programs`)".formatted(more) : "");
  }
}
