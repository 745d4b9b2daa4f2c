package dev.tallymark.node.fleet;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A part of the catalog that callers read and change as one, and that has one entity tag. */
public record Resource(String key) {
  public static final Resource RETENTION = new Resource("retention");
  public static final Resource SCHEMA = new Resource("schema");

  /** The blinding key's fingerprint, and all caps. */
  public static final Resource BLINDING = new Resource("blinding");

  /** The tally nodes, and which of them run each shard. */
  public static final Resource PLACEMENT = new Resource("placement");

  /** The depots, their nodes and their write-offs. */
  public static final Resource ROSTER = new Resource("roster");

  /** The tokens, and the revocations of certificates. */
  public static final Resource CREDENTIALS = new Resource("credentials");

  /** Stands for all the names that hold no module, so that removed ones leave no stamps. */
  static final Resource FREE_MODULE_NAMES = new Resource("modules");

  private static final String PROGRAM = "program ";
  private static final String MODULE = "module ";

  /** Whatever the name holds, which may be nothing. */
  public static Resource program(String name) {
    return new Resource(PROGRAM + name);
  }

  public static Resource table(String relation) {
    return new Resource("table " + relation);
  }

  public static Resource module(String name) {
    return new Resource(MODULE + name);
  }

  public static Resource grant(String relation) {
    return new Resource("grant " + relation);
  }

  boolean isModule() {
    return key.startsWith(MODULE);
  }

  Optional<String> programName() {
    return key.startsWith(PROGRAM)
        ? Optional.of(key.substring(PROGRAM.length()))
        : Optional.empty();
  }

  /**
   * Those that get a new tag from a change that was made. The fleet's own upkeep, such as a draw on
   * a cap or a restart of a program that has lost its state, makes no caller's tag stale. A new
   * program needs no stamp, since its origin is one.
   */
  static List<Resource> changedBy(Change asked, Fleet before, Fleet after) {
    return switch (asked instanceof Change.ByCaller call ? call.change() : asked) {
      case Change.ResumeProgram _, Change.SetPriority _ ->
          asked instanceof Change.ByCaller ? programs(after, before) : List.of();
      case Change.ScheduleRuns runs when runs.fence().isPresent() || runs.schema().isPresent() ->
          Stream.concat(
                  programs(after, before).stream(),
                  Stream.concat(
                      runs.table().stream().map(table -> table(table.relation())),
                      Stream.of(SCHEMA).filter(_ -> !after.schema().equals(before.schema()))))
              .toList();
      case Change.PutModule put -> List.of(module(put.name()));
      case Change.RemoveModule _ -> List.of(FREE_MODULE_NAMES);
      case Change.SetReaders _ ->
          after
              .revisions()
              .restrictions()
              .withOtherReadersThan(before.revisions().restrictions())
              .map(Resource::program)
              .toList();
      case Change.SetGrant set -> List.of(grant(set.relation()));
      case Change.Retain _ -> List.of(RETENTION);
      case Change.ExtendSchema _ -> List.of(SCHEMA);
      case Change.CapDisclosures _, Change.RecordBlindingKey _ -> List.of(BLINDING);
      case Change.AddTally _,
          Change.RemoveTally _,
          Change.PlaceShard _,
          Change.ReplaceTwin _,
          Change.Reshard _,
          Change.TurnResharding _ ->
          List.of(PLACEMENT);
      case Change.AddSite _ -> List.of(ROSTER, CREDENTIALS);
      case Change.AddSpare _, Change.RemoveSpare _, Change.WriteOffSite _ -> List.of(ROSTER);
      case Change.IssueToken _, Change.RevokeToken _, Change.RevokeCertificates _ ->
          List.of(CREDENTIALS);
      default -> List.of();
    };
  }

  /** Of the programs in one fleet that the other lacks. No caller can name a question's. */
  static List<Resource> programs(Fleet one, Fleet other) {
    return one.programsNotIn(other).stream()
        .map(Deployment::name)
        .filter(name -> !QuestionName.isQuestion(name))
        .map(Resource::program)
        .toList();
  }
}
