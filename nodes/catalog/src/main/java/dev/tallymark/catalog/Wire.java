package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Messages between voters, each addressed to one incarnation. What was meant for an earlier one is
 * dropped: if every voter has lost its disk since, it belongs to another log with the same terms.
 */
final class Wire {
  enum Kind {
    RAFT,
    /** From a voter that has started. It cannot know who is there, so any incarnation takes it. */
    ASK,
    TELL,
    /** Corrects a sender that has the wrong incarnation. */
    HELLO,

    /** See {@link VoteTime}. */
    PING,
    PONG
  }

  record Header(Kind kind, long from, long to) {
    static Header read(In in) {
      int kind = in.octet();
      if (kind >= Kind.values().length) {
        throw new In.Malformed("not a voter's message");
      }
      return new Header(Kind.values()[kind], in.fixed(), in.fixed());
    }
  }

  interface Listener {
    void receive(String from, Kind kind, In in);
  }

  private final CatalogTransport transport;
  private final Listener listener;
  private final long incarnation;
  private final Map<String, Long> lastHeard = new HashMap<>();

  Wire(Host host, CatalogTransport transport, Listener listener) {
    this.transport = transport;
    incarnation = host.random().nextLong();
    this.listener = listener;
    transport.listen(Topic.RAFT, this::receive);
  }

  void send(String to, Kind kind, byte[] body) {
    prepare(to, kind, kind, out -> out.raw(body)).run();
  }

  /**
   * Addresses a message now. Running the result writes and sends it, as {@link
   * CatalogTransport#send} does.
   */
  Runnable prepare(String to, Kind kind, Object subject, Consumer<Out> body) {
    long theirs = lastHeard.getOrDefault(to, 0L);
    return () ->
        transport.send(
            to,
            Topic.RAFT,
            List.of(theirs, subject),
            () -> {
              Out out = new Out().octet(kind.ordinal()).fixed(incarnation).fixed(theirs);
              body.accept(out);
              return out.toBytes();
            });
  }

  boolean isSending(String to, Object subject) {
    return transport.isSending(to, Topic.RAFT, List.of(lastHeard.getOrDefault(to, 0L), subject));
  }

  private void receive(String from, byte[] frame) {
    var in = new In(frame);
    Header header = Header.read(in);
    lastHeard.put(from, header.from);
    if (header.kind != Kind.ASK && header.to != incarnation) {
      send(from, Kind.HELLO, new byte[0]);

    } else {
      listener.receive(from, header.kind, in);
    }
  }
}
