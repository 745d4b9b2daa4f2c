package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Precondition;
import dev.tallymark.node.fleet.Resource;
import io.vertx.core.http.HttpMethod;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A call that reads or changes a {@link Resource} of the catalog. This gives its reply an {@code
 * ETag}, and its changes their {@link Precondition}. The catalog's ledger decides whether that
 * holds. What is checked here only chooses the reply, or saves work.
 */
final class ConditionalCall {
  private final Exchange exchange;
  private final Resource resource;
  private final Supplier<Fleet> fleet;
  private final Optional<IfMatch> ifMatch;

  /** Whether it has resumed or moved some of a program's runs. */
  private boolean hasTakenAStep;

  /** Whether the catalog has refused a change that had the caller's precondition. */
  private boolean wasRefused;

  ConditionalCall(Exchange exchange, Resource resource, Supplier<Fleet> fleet) {
    this.exchange = exchange;
    this.resource = resource;
    this.fleet = fleet;
    boolean reads = exchange.request().method().equals(HttpMethod.GET);
    ifMatch = reads ? Optional.empty() : IfMatch.of(exchange);
  }

  /**
   * Gives the reply the present tag, unless it has one. A handler that replies some time after it
   * has read the catalog calls this as it reads, so that the tag is never newer than the body.
   */
  void tagReply() {
    if (!exchange.response().headers().contains(IfMatch.ETAG)) {
      exchange.response().putHeader(IfMatch.ETAG, IfMatch.quoted(currentTag()));
    }
  }

  /** A fence must be lifted, and guesses paid for, whatever becomes of the call. */
  Optional<Precondition> preconditionOf(Change change) {
    return change instanceof Change.LiftFence || change instanceof Change.ChargeGuesses
        ? Optional.empty()
        : precondition();
  }

  void noteOutcome(Change change, Catalog.Outcome outcome) {
    wasRefused |= outcome == Catalog.Outcome.REFUSED && preconditionOf(change).isPresent();
    hasTakenAStep |=
        outcome == Catalog.Outcome.CHANGED
            && (change instanceof Change.SetPriority || change instanceof Change.ResumeProgram);
  }

  private boolean isStale() {
    return precondition().filter(it -> !it.holdsIn(fleet.get())).isPresent();
  }

  /** Whether the caller has said which state they mean. */
  boolean namesAState() {
    return ifMatch.filter(header -> !header.matchesAny()).isPresent();
  }

  /** Whether the caller read the resource before its last change, which may be their own try's. */
  boolean meansAnEarlierState() {
    return namesAState() && isStale();
  }

  /** For a name that holds nothing: whether the caller saw a program there that has since gone. */
  boolean meansARemovedProgram(String name) {
    return meansAnEarlierState() && new EntityTags(fleet.get()).mayHaveHeldAnother(name);
  }

  /** For a change that is not in force, at a node whose copy the catalog has just confirmed. */
  void requireCurrent() {
    if (isStale()) {
      throw IfMatch.failed(currentTag());
    }
  }

  /** A call that does not say which program it means may be a late one, meant for an earlier. */
  void requireTagIfNameIsReused(Deployment program) {
    if (!namesAState() && new EntityTags(fleet.get()).mayHaveHeldAnother(program.name())) {
      throw lacksTag(
          "An earlier program may have been called `%s`, and this could be a late call that was meant for it."
              .formatted(program.name()));
    }
  }

  Problem lacksTag(String why) {
    String tag = IfMatch.quoted(currentTag());
    return new Problem(
            428,
            "%s Nothing was changed. If you mean the present one, send `If-Match: %s`, and keep that tag for any retry."
                .formatted(why, tag))
        .header(IfMatch.ETAG, tag);
  }

  /**
   * The catalog gives no reason for a refusal, so a handler can only guess one, with any status. If
   * the tag is stale, that comes before any reason but the token. It also comes before a conflict
   * that the handler has found by itself, in a state that the caller did not mean.
   */
  Problem explain(Problem refusal) {
    int status = refusal.status();
    boolean mayBeForTheTag =
        status == 409 || status == 422 || (wasRefused && status != 401 && status < 500);
    if (!mayBeForTheTag || !isStale()) {
      return refusal;
    }
    return hasTakenAStep
        ? Problem.cutShort(
            "only some of the program's runs were changed before another change or a refusal came between")
        : IfMatch.failed(currentTag());
  }

  private Optional<Precondition> precondition() {
    return ifMatch.map(header -> new Precondition(resource, header.tags()));
  }

  private String currentTag() {
    return new EntityTags(fleet.get()).of(resource);
  }
}
