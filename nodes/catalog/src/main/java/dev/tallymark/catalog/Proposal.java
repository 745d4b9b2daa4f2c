package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Optional;

/**
 * One call's wish for a change, however often it is sent.
 *
 * @param basis a version that was committed when the call was made
 * @param rules those of the build that logged it, so that it has the same effect when it is
 *     replayed
 */
record Proposal(long id, long basis, Change change, Rules rules) {
  /** They are stored by their ordinals. */
  enum Rules {
    FORMAT_2,
    FORMAT_3,
    FORMAT_10,
    CURRENT
  }

  Proposal(long id, long basis, Change change) {
    this(id, basis, change, Rules.CURRENT);
  }

  /** What the change acts on, if a later change could undo it and so let it happen again. */
  static Optional<String> subject(Change change) {
    return switch (change) {
      case Change.ByCaller asked -> subject(asked.change());
      case Change.AddProgram add -> Optional.of(programSubject(add.name()));
      case Change.OfShard placing -> Optional.of("shard " + placing.shard());
      case Change.Reshard _, Change.TurnResharding _ -> Optional.of("resharding");
      case Change.AddSuccessors _ ->
          Optional.empty(); // a successor that comes twice only costs work
      case Change.IssueToken issue -> Optional.of(tokenSubject(issue.hash()));

      case Change.PutModule put -> Optional.of("module " + put.name());
      case Change.RemoveModule remove -> Optional.of("module " + remove.name());
      case Change.SetReaders set -> Optional.of("readers of " + set.origin());
      case Change.SetGrant set -> Optional.of("grant on " + set.relation());
      case Change.Retain _ -> Optional.of("retention");
      case Change.CapDisclosures cap -> Optional.of("cap on " + cap.scope());
      case Change.RemoveProgram _,
          Change.RecordBlindingKey _,
          Change.DrawDisclosures _,
          Change.ChargeGuesses _,
          Change.NoteInferences _,
          Change.RevokeToken _,
          Change.Expire _,
          Change.ExtendSchema _,
          Change.AddTally _,
          Change.RemoveTally _,
          Change.AddSpare _,
          Change.RemoveSpare _,
          Change.RevokeCertificates _,
          Change.ResumeProgram _,
          Change.ReplanProgram _,
          Change.SetPriority _,
          Change.EndPreviousRun _,
          Change.TakeOver _,
          Change.NoteMovable _,
          Change.EndResharding _,
          Change.FenceAnswers _,
          Change.LiftFence _,
          Change.NoteQuestionEnd _,
          Change.ScheduleRuns _,
          Change.EndRuns _,
          Change.ShrinkTables _,
          Change.SkipVersions _,
          Change.BeginMerge _,
          Change.NarrowGap _,
          Change.CreateLog _,
          Change.ChangePair _,
          Change.AddSite _,
          Change.ReportOldCopy _,
          Change.ClearOldCopy _,
          Change.WriteOffSite _,
          Change.ChooseTwin _,
          Change.ChooseAgain _,
          Change.CloseAhead _,
          Change.ReportClock _,
          Change.ReportCloses _,
          Change.ReportPause _,
          Change.ReportTail _,
          Change.ReportRestore _,
          Change.LoseReferences _,
          Change.ReportEndedRows _,
          Change.ReportPurged _,
          Change.ReportEndedFacts _,
          Change.ReportDeadlines _,
          Change.OfferJoin _,
          Change.AdmitSuccessor _,
          Change.Vouch _,
          Change.VouchForLostSites _,
          Change.Admit _ ->
          Optional.empty();
    };
  }

  static String tokenSubject(String hash) {
    return "token " + hash;
  }

  static String programSubject(String name) {
    return "program " + name;
  }

  void write(Out out) {
    Forms.writeChange(change, out.fixed(id).natural(basis));
    out.octet(rules.ordinal());
  }

  static Proposal read(In in) {
    return new Proposal(in.fixed(), in.natural(), Forms.readChange(in), readRules(in));
  }

  private static Rules readRules(In in) {
    int ordinal = in.hasMore() ? in.octet() : 0;
    if (ordinal >= Rules.values().length) {
      throw new In.Malformed("not a set of rules");
    }
    return Rules.values()[ordinal];
  }
}
