package dev.tallymark.client;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * How far a change of the number of shards has come.
 *
 * @param shards how many the fleet has, or is going to have
 * @param from how many it is leaving. Empty if no change is under way.
 * @param left the runs that are still on those
 */
public record Resharding(int shards, OptionalInt from, boolean cancelled, List<Run> left) {
  /**
   * @param step {@code queued}, {@code backfilling}, {@code gathering}, {@code ending} or {@code
   *     blocked}
   * @param until the progress that it waits for, if it does
   */
  public record Run(String program, String step, OptionalLong until, String detail) {}

  static Resharding of(JsonNode json) {
    return new Resharding(
        json.required("shards").intValue(),
        json.path("from").intValueOpt(),
        json.required("cancelled").booleanValue(),
        json.required("left")
            .valueStream()
            .map(
                run ->
                    new Run(
                        run.required("program").stringValue(),
                        run.required("step").stringValue(),
                        run.path("until").longValueOpt(),
                        run.path("detail").asString("")))
            .toList());
  }
}
