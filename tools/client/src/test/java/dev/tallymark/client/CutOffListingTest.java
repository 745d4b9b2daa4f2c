package dev.tallymark.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.FakeNodes.Reply;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The tuples of a node that is cut off are taken only if no other replies, and never for fresh. */
class CutOffListingTest {
  private static final AnswerQuery ALL =
      new AnswerQuery(Optional.empty(), List.of(), 10, Optional.empty());

  private final List<String> parcels = new ArrayList<>();

  @Test
  void anotherNodeIsAsked() throws Exception {
    try (var nodes = new FakeNodes()) {
      assertThat(read(start(nodes, "stale", true), start(nodes, "fresh", false))).isTrue();
      assertThat(parcels).containsExactly("fresh");
    }
  }

  @Test
  void withNoBetterOneTheReadingSaysSo() throws Exception {
    try (var nodes = new FakeNodes()) {
      assertThat(read(start(nodes, "stale", true), nodes.start(_ -> new Reply(503, "{}"))))
          .isFalse();
      assertThat(parcels).containsExactly("stale");
    }
  }

  private static URI start(FakeNodes nodes, String parcel, boolean isCutOff) throws IOException {
    String page = "{'answers': [%s], 'more': false, 'next': 'n', 'cut_off': %b}";
    return nodes.start(_ -> Reply.ok(page.formatted(FakeNodes.answer(parcel), isCutOff)));
  }

  private boolean read(URI... urls) throws Exception {
    return new TallyClient(List.of(urls), "token", Patience.DEFAULT)
        .current(
            "p",
            ALL,
            page -> {
              page.answers().forEach(one -> parcels.add(one.row().required("p").stringValue()));
              return true;
            });
  }
}
