package dev.tallymark.server.http;

import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.node.fleet.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds one call to its caller's {@link ReadRights}. A handler says once what the call reads. That
 * is checked at once, and again whenever the token is, so a new restriction ends calls under way.
 */
final class ReadGuard {
  /** Writes the call to the audit log. */
  interface Auditor {
    void note(boolean forbidden);
  }

  private final Bearer bearer;
  private final Supplier<Optional<Fleet>> catalog;
  private final Auditor auditor;
  private final List<Runnable> checks = new ArrayList<>();
  private boolean noted;

  ReadGuard(Bearer bearer, Supplier<Optional<Fleet>> catalog, Auditor auditor) {
    this.bearer = bearer;
    this.catalog = catalog;
    this.auditor = auditor;
  }

  /** As they are now, for a reply that leaves out what the caller may not see. */
  ReadRights rights() {
    return new ReadRights(bearer, fleet().revisions().restrictions());
  }

  void requireProgram(Deployment program) {
    require(() -> checkProgram(program.name()));
  }

  void requireRules(Source linked) {
    require(rights -> rights.objectionToRules(linked.text()));
  }

  void requireRelation(String name) {
    require(rights -> rights.objectionToRelation(name));
  }

  void checkAgain() {
    checks.forEach(Runnable::run);
  }

  static void refuse(String objection) {
    throw new Problem(403, objection);
  }

  private void require(Function<ReadRights, Optional<String>> objection) {
    require(() -> objection.apply(rights()).ifPresent(ReadGuard::refuse));
  }

  private void require(Runnable check) {
    checks.add(check);
    check.run();
  }

  private void checkProgram(String name) {
    Fleet fleet = fleet();
    ReadRights rights = rights();
    if (!(fleet.programs().get(name) instanceof Deployment program)
        || !rights.isRestricted(program)) {
      return;
    }
    Optional<String> objection = rights.objectionTo(program);
    if (!noted) {
      auditor.note(objection.isPresent());
      noted = true;
    }
    if (objection.isPresent()) {
      var refusal = new Problem(403, objection.get());
      // An author who has lost a grant needs the tag to delete the program.
      String tag = new EntityTags(fleet).of(Resource.program(name));
      throw bearer.mayChangeProgramsOf(program.author())
          ? refusal.header(IfMatch.ETAG, IfMatch.quoted(tag))
          : refusal;
    }
  }

  private Fleet fleet() {
    return catalog
        .get()
        .orElseThrow(
            () -> Problem.unavailable("it has not heard from the catalog who may read what"));
  }
}
