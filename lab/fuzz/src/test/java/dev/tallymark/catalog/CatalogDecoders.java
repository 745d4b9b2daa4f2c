package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.In;
import java.util.List;

/** Lets the fuzzer into this package. */
public final class CatalogDecoders {
  private static final RaftForms FORMS = new RaftForms(List.of("t0", "t1", "t2"));

  private CatalogDecoders() {}

  public static void raft(In in) {
    switch (Wire.Header.read(in).kind()) {
      case RAFT -> FORMS.read("t1", in);
      case TELL -> {
        in.flag();
        Image.read(in);
        Delta.read(in);
      }
      case ASK, HELLO -> {}
    }
  }

  public static void catalog(byte[] body, Fleet fleet) {
    switch (Message.decode(body)) {
      case Message.News news -> news.delta().over(fleet);
      case Message.Reply reply -> reply.delta().over(fleet);
      case Message.Page page -> page.part().over(fleet);
      default -> {}
    }
  }
}
