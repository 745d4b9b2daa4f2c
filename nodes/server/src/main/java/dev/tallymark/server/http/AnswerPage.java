package dev.tallymark.server.http;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * One reply of {@code GET /v1/programs/{name}/rows}. It reads the answers a batch at a time, as a
 * subscriber does, so a filter that matches nothing holds up nobody else.
 */
final class AnswerPage {
  private static final int USUAL_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;
  static final long MAX_BYTES = 4 << 20;

  /** A page ends after looking at about so many answers, however few have passed the filter. */
  private static final int MAX_POLLS = 200_000 / Tally.Subscription.EVENTS_A_POLL;

  private final Session<Tally> session;
  private final Schema schema;
  private final long since;
  private final int limit;
  private final Tally.Subscription subscription;
  private final List<Tally.Answer> answers = new ArrayList<>();
  private final ObjectNode rest = Json.object();
  private final long nameBytes;

  /** The summaries of earlier pages, whose answers the reader wants to be sure of. */
  private final List<String> awaited;

  private long bytes;
  private long heapBytes;
  private int polls;

  AnswerPage(Session<Tally> session, Schema schema, Deployment program, AnswerFilter filter) {
    this.session = session;
    this.schema = schema;
    Exchange exchange = session.exchange();
    since = program.startPoint().since().orElse(0);
    limit = limitOf(exchange);
    awaited = exchange.queries("reach");
    List<Relation> outputs = session.ask(machines -> machines.role().outputs(program));
    nameBytes = outputs.stream().mapToLong(JsonText::nameBytes).max().orElse(1);
    rest.put("origin", program.origin()).putObject("outputs");
    outputs.forEach(it -> rest.withObjectProperty("outputs").set(it.name(), AskJson.columns(it)));
    if (!program.addedOutputs().isEmpty()) {
      rest.set("complete_from", Json.tree(program.addedOutputs()));
    }
    Optional<String> after = exchange.query("after");
    subscription =
        AnswerStream.subscribe(
            session,
            program,
            filter,
            after,
            () -> {},
            "`after` must be the `next` of an earlier page, from this fleet.");
    session.whenFinished(subscription::cancel);
  }

  void read() {
    session.exchange().requireAccess();
    if (session.ask(_ -> subscription.awaitsACopy())) {
      throw Problem.unavailable("it is copying the answers that it has missed");
    }
    int wanted =
        Math.clamp(
            MAX_BYTES / nameBytes,
            1,
            Math.min(limit - answers.size(), Tally.Subscription.EVENTS_A_POLL));
    session.ask(_ -> subscription.poll(wanted)).forEach(this::take);
    session.exchange().holdForReply(heapBytes);
    // This is asked first, so that a last page counts no answer that came after it.
    rest.put("node_answers", session.<Long>ask(_ -> subscription.logLength()));
    boolean more = session.ask(_ -> subscription.unread()) > 0;
    boolean full =
        answers.size() >= limit
            || bytes >= MAX_BYTES
            || (!answers.isEmpty() && session.exchange().isReplyMemoryCrowded());
    // A page that ended any sooner would be followed by the same page, for ever.
    polls += session.ask(_ -> subscription.hasPassedItsStart()) ? 1 : 0;
    if (more && !full && polls < MAX_POLLS) {
      session.exchange().later(this::read);
      return;
    }
    if (session.ask(_ -> subscription.ended())) {
      throw new Problem(404, "The program has been removed.");
    }
    rest.put("more", more).put("next", session.<String>ask(_ -> subscription.cursor()));
    session.ask(_ -> subscription.suspension()).ifPresent(why -> rest.put("suspended", why));
    // With these a reader can tell the end of the answers from the end of a node that is behind.
    if (more) {
      session.ask(_ -> subscription.progressAtEnd()).ifPresent(it -> rest.put("node_through", it));
      rest.put("node_summary", session.<String>ask(_ -> subscription.summary()));
    } else if (ListingExtent.isCutOff(session)) {
      rest.put("cut_off", true);
    }
    for (String summary : more ? List.<String>of() : awaited) {
      if (session.ask(_ -> subscription.hasHad(summary))) {
        rest.withArrayProperty("reached").add(summary);
      }
    }
    session.<Boolean>await(
        (_, done) -> subscription.whenDurable(() -> done.accept(true)),
        _ -> LongText.reply(session.exchange(), this::write));
  }

  private void take(Tally.Event event) {
    switch (event) {
      case Tally.Answer answer -> {
        answers.add(answer);
        bytes += answer.values().length + JsonText.nameBytes(answer.relation());
        heapBytes += Events.heapBytes(answer);
      }
      case Tally.Progress progress -> {
        rest.put("through", progress.through());
        if (!progress.writtenOff().isEmpty()) {
          rest.set("written_off", Json.tree(progress.writtenOff()));
        }
      }
      case Tally.Expired expired -> rest.put("expired_through", expired.through());
      case Tally.Status _ -> {}
    }
  }

  private void write(JsonText text) {
    text.raw("{\"answers\":[");
    for (int i = 0; i < answers.size(); i++) {
      Events.object(text.raw(i == 0 ? "" : ","), schema, since, answers.get(i));
    }
    text.raw("],").raw(rest.toString().substring(1)).raw("\n");
  }

  static int limitOf(Exchange exchange) {
    return exchange.query("limit").map(AnswerPage::limit).orElse(USUAL_LIMIT);
  }

  private static int limit(String text) {
    int limit = text.matches("\\d{1,5}") ? Integer.parseInt(text) : 0;
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new Problem(400, "`limit` must be from 1 to " + MAX_LIMIT + ".");
    }
    return limit;
  }
}
