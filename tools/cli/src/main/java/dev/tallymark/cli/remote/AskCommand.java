package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.Caveats;
import dev.tallymark.client.Event;
import dev.tallymark.client.Question;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** {@code tallymark ask}. */
@Command(
    name = "ask",
    description = "Runs a program once over history, and prints its final answers.",
    footer = {
      "%nNothing stays deployed, and Ctrl-C cancels it. It exits with 0 only if the answers are complete.",
      "Example: tallymark ask late.dl --start now-6h --csv > late.csv"
    })
public final class AskCommand extends RemoteCommand {
  /** Progress comes about once a second, and is shown once in so many times. */
  private static final int REPORTS_A_NOTE = 3;

  @Parameters(paramLabel = "FILE", description = "The program, or - for standard input.")
  private String file;

  @Option(
      names = "--start",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "The answers that became final after this time. Default: all that are kept.")
  private @Nullable Long start;

  @Option(
      names = "--through",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "The answers up to this time, once it is closed. Default: what is closed now.")
  private @Nullable Long through;

  @Option(
      names = "--as-of",
      paramLabel = "T",
      description =
          "What was true at this time, or at `closed`. Negations and aggregates then need no bound.")
  private @Nullable String asOf;

  @Option(
      names = "--partial",
      description = "Does not wait for depots that are silent. Exits with 5 if there are any.")
  private boolean partial;

  // Spares the second run, which took 6 s beside a question of 2 s with half a million such rows.
  // It
  // is off so that "0 answers" cannot hide a wait. Turn it on in scripts that ask about busy
  // windows. See journal/as-of-ends-every-clock-and-guards-each-bound.md.
  @Option(names = "--no-waiting", description = "Does not count the rows that still wait.")
  private boolean noWaiting;

  // Lets a question run although facts that it would read have expired. It is off because hiding
  // facts can change the answers. Use it only when those facts are gone (docs/programs.md). The
  // gain was not measured. See journal/expiry-is-an-entry-in-the-log.md.
  @Option(
      names = "--since",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description = "Hides the facts before this time, which may change the answers.")
  private @Nullable Long since;

  @Option(names = "--relation", paramLabel = "NAME", description = "Only this output.")
  private @Nullable String relation;

  @Option(names = "--csv", description = "Prints CSV, for a spreadsheet.")
  private boolean csv;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    Question question = question();
    var listener = new Printing();
    try {
      asker(fleet).ask(question, listener);
    } catch (Refused e) {
      if (e.status() != 422) {
        throw e;
      }
      String detail = e.problem().path("detail").asString();
      throw new Failure(Exit.NO, detail.replace("--> question.dl:", "--> " + file + ":"));
    }
    out().flush();
    note(Table.count(listener.answers, "answer") + listener.covered + ".");
    if (listener.waiting > 0) {
      note(
          Table.count(listener.waiting, "more row")
              + " would come later, unless a later fact refutes them.");
    }
    if (listener.narrowed) {
      note(
          "Facts have expired, so these are not all the answers that were asked for. --start and --since choose what is left.");
    }
    return listener.narrowed || listener.lacksSites ? Exit.IN_PART : Exit.DONE;
  }

  private Question question() throws IOException {
    if (asOf != null && through != null) {
      throw Failure.usage("Give --as-of or --through, but not both.");
    }
    var question =
        new Question(Whereabouts.read(file), optional(start), optional(since), optional(through));
    if (asOf != null) {
      try {
        question =
            asOf.equals("closed")
                ? question.asOfClosed()
                : question.asOf(new Times.TimeConverter().convert(asOf));
      } catch (TypeConversionException e) {
        throw Failure.usage("--as-of takes `closed` or a time: " + e.getMessage());
      }
    }
    question = noWaiting ? question.withoutCountingWaitingRows() : question;
    return partial ? question.partial() : question;
  }

  private static OptionalLong optional(@Nullable Long time) {
    return time == null ? OptionalLong.empty() : OptionalLong.of(time);
  }

  private final class Printing implements Question.Listener {
    private @Nullable AnswerPrinter printer;
    private String covered = "";
    private long answers;
    private long waiting;
    private boolean narrowed;
    private boolean lacksSites;
    private int reports;

    @Override
    public void started(JsonNode question) {
      AnswerPrinter.Format plain = json ? AnswerPrinter.Format.JSON : AnswerPrinter.Format.TEXT;
      printer =
          new AnswerPrinter(
              out(),
              csv ? AnswerPrinter.Format.CSV : plain,
              AnswerPrinter.chosen(question.path("outputs"), relation));
      covered =
          time(question, "start", " after ")
              + time(question, "since", " on the facts since ")
              + (question.path("through").isNumber()
                  ? time(question, "through", ", complete through ")
                  : ", since some depot has closed nothing yet");
    }

    @Override
    public void answer(Event.Answer answer) {
      requireNonNull(printer).print(answer);
      answers += relation == null || relation.equals(answer.relation()) ? 1 : 0;
    }

    @Override
    public void caveats(Caveats caveats) {
      warnOf(caveats);
    }

    @Override
    public void narrowed(JsonNode question) {
      narrowed = true;
    }

    @Override
    public void writtenOff(List<String> depots) {
      lacksSites = true;
      covered += ", without what was lost at " + String.join(", ", depots) + " (WRITTEN OFF)";
    }

    @Override
    public void unreached(List<String> sites) {
      lacksSites = true;
      covered += ", but only of the sites that replied. NOT REACHED: " + String.join(", ", sites);
    }

    @Override
    public void waiting(long rows) {
      waiting = rows;
    }

    @Override
    public void progress(JsonNode progress) {
      if (++reports % REPORTS_A_NOTE == 0) {
        JsonNode percent = progress.at("/backfill/percent");
        note(
            percent.isNumber()
                ? "Reading history: " + percent.asInt() + "%."
                : "Waiting for the depots"
                    + time(progress, "through", ", which have reached ")
                    + ".");
      }
    }

    private static String time(JsonNode json, String member, String words) {
      return json.path(member).isNumber() ? words + Times.show(json.path(member).asLong()) : "";
    }
  }
}
