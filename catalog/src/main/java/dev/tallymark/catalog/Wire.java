package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.Map;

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
    HELLO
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

  private final Network network;
  private final long incarnation;
  private final Map<String, Long> lastHeard = new HashMap<>();

  Wire(Host host, Listener listener) {
    network = host.network();
    incarnation = host.random().nextLong();
    network.listen(
        Topic.RAFT,
        (from, body) -> {
          var in = new In(body);
          Header header = Header.read(in);
          lastHeard.put(from, header.from);
          if (header.kind == Kind.ASK || header.to == incarnation) {
            listener.receive(from, header.kind, in);
          } else {
            send(from, Kind.HELLO, new byte[0]);
          }
        });
  }

  byte[] frame(String to, Kind kind, byte[] body) {
    return new Out()
        .octet(kind.ordinal())
        .fixed(incarnation)
        .fixed(lastHeard.getOrDefault(to, 0L))
        .raw(body)
        .toBytes();
  }

  void send(String to, Kind kind, byte[] body) {
    network.send(to, Topic.RAFT, frame(to, kind, body));
  }
}
