package dev.tallymark.cli.remote;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark export}. */
@Command(
    name = "export",
    description = "Prints a program's answers so far as CSV, or those that pass a filter.",
    footer =
        "%nExample: tallymark export missing --where depot=d007 --where 'last_seen>=2027-01-04T00:00:00Z'")
public final class ExportCommand extends RemoteCommand {
  private static final int PAGE = 5_000;

  @Parameters(paramLabel = "PROGRAM", description = "Its name.")
  private String name;

  @Option(names = "--relation", paramLabel = "NAME", description = "The output, if it has several.")
  private @Nullable String relation;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "A column, one of = != < <= > >=, and a value. All that are given must hold.")
  private List<String> where = new ArrayList<>();

  @Option(
      names = "--current",
      description = "For an output that is a state: the tuples that hold, and not their changes.")
  private boolean current;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    var query = new AnswerQuery(Optional.ofNullable(relation), where, PAGE, Optional.empty());
    var export = new Export();
    boolean whole =
        current
            ? fleet.subscriber().current(segment(name), query, export::print)
            : fleet.subscriber().pages(segment(name), query, export::print);
    Set<String> gaps = export.gaps;
    if (!export.lost.isEmpty()) {
      gaps.add(AnswerPrinter.withoutSites(List.copyOf(export.lost)));
    }
    if (!whole) {
      gaps.add(
          "Answers may be missing: each tally node that replied is cut off or behind. Run this again when the others are back.");
    }
    gaps.forEach(this::note);
    // A script is told nothing of a reading that is whole.
    if (current && (!gaps.isEmpty() || System.console() != null)) {
      export.through.ifPresent(time -> note("These hold as of " + Times.show(time) + "."));
    }
    warnOf(fleet.subscriber().caveats(segment(name)));
    return gaps.isEmpty() ? Exit.DONE : Exit.IN_PART;
  }

  private final class Export {
    final Set<String> gaps = new LinkedHashSet<>();
    final Set<String> lost = new TreeSet<>();

    // If a node is lost, the next one may give some answers again.
    private final Set<UUID> seen = new HashSet<>();
    private OptionalLong through = OptionalLong.empty();
    private @Nullable AnswerPrinter printer;
    private @Nullable JsonNode origin;

    /** Returns whether the output still takes answers. */
    boolean print(AnswerQuery.Page page) {
      if (printer == null) {
        printer =
            new AnswerPrinter(
                out(),
                json ? AnswerPrinter.Format.JSON : AnswerPrinter.Format.CSV,
                AnswerPrinter.chosen(page.json().path("outputs"), relation));
        origin = page.json().path("origin");
        through = page.json().path("through").longValueOpt();
      }
      if (!page.json().path("origin").equals(origin)) {
        throw new Failure(
            Exit.NO, name + " has been removed, and another program now has its name.");
      }
      page.json()
          .path("expired_through")
          .longValueOpt()
          .ifPresent(time -> gaps.add("Answers up to " + Times.show(time) + " have expired."));
      page.json()
          .path("suspended")
          .stringValueOpt()
          .ifPresent(why -> gaps.add(name + " is suspended, so later answers are missing: " + why));
      // No row bears the label of one that was lost with its site.
      lost.addAll(AnswerPrinter.writtenOff(page.json()));
      for (Event.Answer answer : page.answers()) {
        lost.addAll(answer.writtenOff());
        if (seen.add(answer.digest(""))) {
          printer.print(answer);
        }
      }
      return !out().checkError();
    }
  }
}
