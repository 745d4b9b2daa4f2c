package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A one-off question over history.
 *
 * @param source a program
 * @param start by default, as early as the facts that are kept allow
 * @param since hides the facts before it, which may change the answers
 * @param through by default, how far every depot has closed
 * @param schemaOf a running program, under whose schema the source is read instead of the newest
 * @param about a running program, whose {@code local_work} and cap also bind the question
 * @param isAsOf whether its end also bounds what the rules leave unbounded
 * @param isPartial whether it ends without the depots that do not reply
 * @param countsWaiting whether a second run counts the rows that still wait at its end
 */
public record Question(
    String source,
    OptionalLong start,
    OptionalLong since,
    OptionalLong through,
    Optional<String> schemaOf,
    Optional<String> about,
    boolean isAsOf,
    boolean isPartial,
    boolean countsWaiting) {
  /** A question that has broken off this often is not asked again. */
  private static final int MAX_TRIES = 3;

  /** Hears the answers, and how the question is going. */
  @FunctionalInterface
  public interface Listener {
    void answer(Event.Answer answer);

    /** Comes first, with its {@code start}, {@code through} and {@code outputs}. */
    default void started(JsonNode question) {}

    /** Comes about once a second. */
    default void progress(JsonNode progress) {}

    /**
     * Comes after {@link #started}, if facts have expired, so that the {@code start} or {@code
     * since} is later than was asked for. By default that is logged.
     */
    default void narrowed(JsonNode question) {
      warn(
          "facts have expired, so these are not all the answers: the question's `start` is %s, and its `since` is %s"
              .formatted(question.get("start"), question.get("since")));
    }

    /**
     * Comes last, if the answers are complete only without the facts of these lost depots. By
     * default that is logged.
     */
    default void writtenOff(List<String> depots) {
      warn("the answers leave out what was lost at " + String.join(", ", depots));
    }

    /**
     * Comes after the last answer, if a partial question has gone without these sites. The answers
     * are right, but there may be others. By default that is logged.
     */
    default void unreached(List<String> sites) {
      warn(
          "there may be more answers, since these sites did not reply: "
              + String.join(", ", sites));
    }

    /** Comes after the last answer, if so many more rows wait for a time after its end. */
    default void waiting(long rows) {}

    /** Comes after the last answer, if there are any caveats. By default they are logged. */
    default void caveats(Caveats caveats) {
      caveats.sentences().forEach(Listener::warn);
    }

    private static void warn(String text) {
      System.getLogger(Question.class.getName()).log(System.Logger.Level.WARNING, text);
    }
  }

  public Question(String source, OptionalLong start, OptionalLong since, OptionalLong through) {
    this(source, start, since, through, Optional.empty());
  }

  public Question(
      String source,
      OptionalLong start,
      OptionalLong since,
      OptionalLong through,
      Optional<String> schemaOf) {
    this(source, start, since, through, schemaOf, Optional.empty(), false, false, true);
  }

  public static Question of(String source) {
    return new Question(source, OptionalLong.empty(), OptionalLong.empty(), OptionalLong.empty());
  }

  public Question startingAt(long time) {
    return new Question(
        source,
        OptionalLong.of(time),
        since,
        through,
        schemaOf,
        about,
        isAsOf,
        isPartial,
        countsWaiting);
  }

  public Question through(long time) {
    return new Question(
        source,
        start,
        since,
        OptionalLong.of(time),
        schemaOf,
        about,
        isAsOf,
        isPartial,
        countsWaiting);
  }

  public Question about(String program) {
    return new Question(
        source,
        start,
        since,
        through,
        schemaOf,
        Optional.of(program),
        isAsOf,
        isPartial,
        countsWaiting);
  }

  /** Its negations and aggregates then need no bound of their own. */
  public Question asOf(long time) {
    return through(time).asOfClosed();
  }

  /** As of its {@code through}, which by default is what every depot has closed. */
  public Question asOfClosed() {
    return new Question(
        source, start, since, through, schemaOf, about, true, isPartial, countsWaiting);
  }

  /** The listener hears which depots were {@linkplain Listener#unreached unreached}. */
  public Question partial() {
    return new Question(
        source, start, since, through, schemaOf, about, isAsOf, true, countsWaiting);
  }

  /** It then ends sooner if many rows wait. */
  public Question withoutCountingWaitingRows() {
    return new Question(source, start, since, through, schemaOf, about, isAsOf, isPartial, false);
  }

  /** If a node is lost, it asks another about the same times, and passes on only what is new. */
  void run(Nodes nodes, String unit, Listener listener) throws IOException, InterruptedException {
    var reading = new Reading(this, listener);
    for (int tries = 1; ; tries++) {
      // Once it has started, its times are those that a node gave.
      String known = reading.started ? "ms" : unit;
      Lines lines = nodes.insist(node -> reading.question.open(nodes, node, known));
      try (lines) {
        reading.readToTheEnd(lines);
        return;
      } catch (Refused e) {
        throw e;
      } catch (IOException e) {
        if (tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  private Lines open(Nodes nodes, URI node, String unit) throws IOException, InterruptedException {
    var path = new StringBuilder("/v1/ask?progress=true");
    start.ifPresent(time -> path.append("&start=").append(time).append(unit));
    since.ifPresent(time -> path.append("&since=").append(time).append(unit));
    if (isAsOf) {
      path.append("&as_of=").append(through.isPresent() ? through.getAsLong() + unit : "closed");
    } else {
      through.ifPresent(time -> path.append("&through=").append(time).append(unit));
    }
    path.append(isPartial ? "&partial=true" : "").append(countsWaiting ? "" : "&waiting=false");
    schemaOf.ifPresent(name -> path.append("&schema_of=").append(URLEncoder.encode(name, UTF_8)));
    about.ifPresent(name -> path.append("&about=").append(URLEncoder.encode(name, UTF_8)));
    return nodes.post(node, path.toString(), source);
  }

  private static final class Reading {
    private final Listener listener;
    private final Set<UUID> seen = new HashSet<>();
    private Question question;
    private boolean started;
    private String rules = "";

    Reading(Question question, Listener listener) {
      this.question = question;
      this.listener = listener;
    }

    void readToTheEnd(Lines lines) throws IOException, InterruptedException {
      for (String line = lines.next(); line != null; line = lines.next()) {
        JsonNode json = JsonMapper.shared().readTree(line);
        if (json.has("done")) {
          json.path("waiting").longValueOpt().ifPresent(listener::waiting);
          if (json.has("unreached")) {
            listener.unreached(
                json.get("unreached").valueStream().map(JsonNode::asString).toList());
          }
          Caveats caveats = Caveats.ofQuestion(json);
          if (!caveats.sentences().isEmpty()) {
            listener.caveats(caveats);
          }
          if (json.has("written_off")) {
            listener.writtenOff(
                json.get("written_off").valueStream().map(JsonNode::asString).toList());
          }
          return;
        } else if (json.has("error")) {
          int status = json.at("/error/status").asInt();
          throw status < 500
              ? new Refused(status, json.get("error"))
              : new IOException(status + ": " + json.get("error"));
        } else if (json.has("question")) {
          begin(json.get("question"));
        } else if (json.has("progress")) {
          listener.progress(json.get("progress"));
        } else if (json.has("row")) {
          Event.Answer answer = Connection.answer(json);
          if (seen.add(answer.digest(""))) {
            listener.answer(answer);
          }
        }
      }
      throw new IOException("the node ended the question before it was complete");
    }

    private void begin(JsonNode json) throws IOException {
      OptionalLong start = json.path("start").longValueOpt();
      OptionalLong since = json.path("since").longValueOpt();
      boolean isNarrowed = isLater(start, question.start) || isLater(since, question.since);
      if (!started) {
        started = true;
        rules = json.path("rules").asString("");
        question =
            new Question(
                question.source,
                start,
                since,
                json.path("through").longValueOpt(),
                question.schemaOf,
                question.about,
                question.isAsOf,
                question.isPartial,
                question.countsWaiting);
        listener.started(json);
        if (isNarrowed) {
          listener.narrowed(json);
        }
      } else if (isNarrowed) {
        // A question with neither is narrowed to the facts that are left, and not refused.
        throw new IOException(
            "the question broke off, and facts that it covered have expired since");
      } else if (!rules.equals(json.path("rules").asString(""))) {
        throw new IOException(
            "the question broke off, and a module or program that it imports has changed since");
      }
    }

    private static boolean isLater(OptionalLong one, OptionalLong other) {
      return one.orElse(Long.MIN_VALUE) > other.orElse(Long.MIN_VALUE);
    }
  }
}
