package dev.tallymark.cli.remote;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Event;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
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

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    TallyClient tally = fleet.subscriber();
    var query = new AnswerQuery(Optional.ofNullable(relation), where, PAGE, Optional.empty());
    AnswerQuery.Page page = tally.page(segment(name), query);
    var printer =
        new AnswerPrinter(
            out(),
            json ? AnswerPrinter.Format.JSON : AnswerPrinter.Format.CSV,
            AnswerPrinter.chosen(page.json().path("outputs"), relation));
    // If a node is lost, the next one may give some answers again.
    var seen = new HashSet<UUID>();
    var gaps = new LinkedHashSet<String>();
    var lost = new TreeSet<String>();
    JsonNode origin = page.json().path("origin");
    while (true) {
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
      if (!page.more() || out().checkError()) {
        if (!lost.isEmpty()) {
          gaps.add(AnswerPrinter.withoutSites(List.copyOf(lost)));
        }
        gaps.forEach(this::note);
        return gaps.isEmpty() ? Exit.DONE : Exit.IN_PART;
      }
      page = tally.page(segment(name), query.following(page));
    }
  }
}
