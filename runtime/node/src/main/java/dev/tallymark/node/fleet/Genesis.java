package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * What a fleet is founded with. It is configuration, the same at every node, and never changes.
 *
 * @param schemas the founding schema, and the later revisions that this node has heard of
 * @param statics the tuples of each static relation, in the form of {@code Values}
 * @param closeAllowanceMillis with a wall clock, how far behind it depots close by themselves
 * @param fleet version 0 of the catalog
 * @param quotas the exception: no answer depends on them, so they may change between starts
 * @param foundingAllowanceMillis the fleet's own, also at a depot that its clients close
 * @param isClosedByClients whether this node's depot is listed as one that its clients close
 * @param awaitsHistory whether it was founded or added as one whose history is still to be loaded
 * @param isFoundedForHistory whether the fleet was, so that its times are real under any clock
 * @param liveAllowanceMillis if such a fleet is to go live, and not to be played: how far behind
 *     the clock
 */
public record Genesis(
    KnownSchema schemas,
    Map<String, List<byte[]>> statics,
    OptionalLong closeAllowanceMillis,
    Fleet fleet,
    Quotas quotas,
    OptionalLong foundingAllowanceMillis,
    boolean isClosedByClients,
    boolean awaitsHistory,
    boolean isFoundedForHistory,
    OptionalLong liveAllowanceMillis) {
  public Genesis {
    statics = statics instanceof KnownStatics ? statics : new KnownStatics(statics);
  }

  public Genesis(
      Schema schema,
      Map<String, List<byte[]>> statics,
      OptionalLong closeAllowanceMillis,
      Fleet fleet) {
    this(schema, statics, closeAllowanceMillis, fleet, Quotas.DEFAULT);
  }

  public Genesis(
      Schema schema,
      Map<String, List<byte[]>> statics,
      OptionalLong closeAllowanceMillis,
      Fleet fleet,
      Quotas quotas) {
    this(
        new KnownSchema(schema),
        statics,
        closeAllowanceMillis,
        fleet,
        quotas,
        closeAllowanceMillis,
        false,
        false,
        false,
        OptionalLong.empty());
  }

  public Genesis(
      KnownSchema schemas,
      Map<String, List<byte[]>> statics,
      OptionalLong closeAllowanceMillis,
      Fleet fleet,
      Quotas quotas) {
    this(
        schemas,
        statics,
        closeAllowanceMillis,
        fleet,
        quotas,
        closeAllowanceMillis,
        false,
        false,
        false,
        OptionalLong.empty());
  }

  /** As a depot has it that is left to be closed by its clients, whatever the fleet's clock. */
  public Genesis closedByClients() {
    return new Genesis(
        schemas,
        statics,
        OptionalLong.empty(),
        fleet,
        quotas,
        foundingAllowanceMillis,
        true,
        awaitsHistory,
        isFoundedForHistory,
        liveAllowanceMillis);
  }

  /** As a depot has it whose log begins with the history's claim. */
  public Genesis awaitingHistory() {
    return new Genesis(
        schemas,
        statics,
        closeAllowanceMillis,
        fleet,
        quotas,
        foundingAllowanceMillis,
        isClosedByClients,
        true,
        isFoundedForHistory,
        liveAllowanceMillis);
  }

  public Genesis foundedForHistory(OptionalLong liveAllowance) {
    return new Genesis(
        schemas,
        statics,
        closeAllowanceMillis,
        fleet,
        quotas,
        foundingAllowanceMillis,
        isClosedByClients,
        awaitsHistory,
        true,
        liveAllowance);
  }

  /** Whether facts and closes keep to the time of day, whoever closes the depots. */
  public boolean followsTimeOfDay(Fleet current) {
    return liveAllowanceMillis.isPresent()
        || ClosingClock.allowanceOf(current, asFounded()).isPresent();
  }

  /** As all other nodes have it. */
  public Genesis asFounded() {
    return new Genesis(
        schemas,
        statics,
        foundingAllowanceMillis,
        fleet,
        quotas,
        foundingAllowanceMillis,
        false,
        false,
        isFoundedForHistory,
        liveAllowanceMillis);
  }

  /** The newest schema that this node has heard of. It can grow between two calls. */
  public Schema schema() {
    return schemas.newest();
  }

  /**
   * Tells this fleet from any other, even one that the same script has set up. It is a checksum of
   * the hash of the founding admin's token, which is random.
   */
  public long identity() {
    var checksum = new CRC32C();
    fleet
        .tokens()
        .forEach(
            (hash, bearer) -> {
              if (bearer.isAdmin()) {
                checksum.update(hash.getBytes(StandardCharsets.UTF_8));
              }
            });
    return checksum.getValue();
  }

  /** The founding tables, and the later ones that this node has heard of. */
  public KnownStatics knownStatics() {
    return (KnownStatics) statics;
  }

  /** The same with a schema that stays at one revision, which this node must have heard of. */
  public Genesis atRevision(int revision) {
    return new Genesis(
        schemas.through(revision),
        statics,
        closeAllowanceMillis,
        fleet,
        quotas,
        foundingAllowanceMillis,
        isClosedByClients,
        awaitsHistory,
        isFoundedForHistory,
        liveAllowanceMillis);
  }

  /** The same with a schema that stays as it is now. */
  public Genesis snapshot() {
    return atRevision(schema().revision());
  }
}
