package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.Form;
import dev.tallymark.analyzer.share.UnfoldedExtract;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.SiteStreams;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** What all the parts of one lane at one depot work with. */
record Works(
    Host host,
    Genesis genesis,
    String depot,
    Lane lane,
    CommittedLog log,
    EntryFinder finder,
    Statics statics,
    List<AddedColumns> added,
    Unclaimed unclaimed,
    RowProjection.Pool projections,
    HistoryWorkers workers,
    Repeats.Room room,
    Undefined.Changes undefinedChanges,
    Blinder blinder) {
  /** Its history is read on the lane's own thread, in later tasks. It has no blinding key. */
  static Works of(
      Host host, Genesis genesis, String depot, Lane lane, CommittedLog log, IntSupplier twins) {
    var workers = new HistoryWorkers(host.clock(), List.of(host), log, () -> {});
    return of(
        host,
        genesis,
        depot,
        lane,
        log,
        twins,
        workers,
        new Blinder(Optional.empty()),
        EntryFinder.NONE);
  }

  static Works of(
      Host host,
      Genesis genesis,
      String depot,
      Lane lane,
      CommittedLog log,
      IntSupplier twins,
      HistoryWorkers workers,
      Blinder blinder,
      EntryFinder finder) {
    return new Works(
        host,
        genesis,
        depot,
        lane,
        log,
        finder,
        new Statics(genesis.statics(), genesis.schema()),
        AddedColumns.ofStreams(genesis.schema()),
        new Unclaimed(host.clock(), log, twins),
        new RowProjection.Pool(genesis.schema(), depot),
        workers,
        new Repeats.Room(),
        new Undefined.Changes(),
        blinder);
  }

  /** For a history worker, on its thread. The two share only what never changes. */
  Works onThread(Host worker, CommittedLog itsLog) {
    var own = new HistoryWorkers(worker.clock(), List.of(worker), itsLog, () -> {});
    return of(worker, genesis, depot, lane, itsLog, () -> 1, own, blinder.copy(), finder);
  }

  /** Starts every key of the lane. */
  Out keys() {
    return Space.FEED.key(lane);
  }

  /** Starts every key of one program. */
  Out keyOf(long program) {
    return keys().fixed(program);
  }

  /** For one that is shared. A program's own engine runs its extracts as they are. */
  Fitting fitExtract(Form form) {
    Stage stage = UnfoldedExtract.of(stageOf(form));
    return new Fitting(stage, genesis.schema(), statics, depot);
  }

  Fitting fit(Form form) {
    return new Fitting(stageOf(form), genesis.schema(), statics, depot);
  }

  private Stage stageOf(Form form) {
    return blinder.reveal(form.stage(genesis.schema()));
  }

  Engine.Setup setup(Fitting fitting, long since) {
    return new Engine.Setup(genesis.schema(), fitting.stage(), fitting.statics(), since);
  }

  Cut cut(List<Mark> marks) {
    return new Cut(
        new Roster(List.of(depot)),
        streams(),
        Time.NEVER,
        (stream, _) -> Mark.of(marks, stream).through());
  }

  SiteStreams siteStreams() {
    return new SiteStreams(genesis.schema(), depot);
  }

  int shards() {
    return lane.generation().shards(genesis);
  }

  int streams() {
    return genesis.schema().streams().size();
  }

  long now() {
    return host.clock().steadyMillis();
  }
}
