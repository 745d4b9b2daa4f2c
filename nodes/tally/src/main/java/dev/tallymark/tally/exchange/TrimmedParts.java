package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.TwinName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** What some senders had trimmed of their outboxes at one moment, and one inbox has never had. */
public final class TrimmedParts {
  final Map<TwinName, Floor> floors;
  final OptionalLong round;

  TrimmedParts(Map<TwinName, Floor> floors, OptionalLong round) {
    this.floors = new LinkedHashMap<>(floors);
    this.round = round;
  }

  /** Of the catalog. No later program or depot had a part in them. */
  public long version() {
    return floors.values().stream().mapToLong(Floor::version).max().orElse(0);
  }
}
