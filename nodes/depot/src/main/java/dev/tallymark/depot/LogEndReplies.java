package dev.tallymark.depot;

import dev.tallymark.depot.log.FactIndex;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.stream.IntStream;

/** Tells a tally node where the committed log ends, so that a question can cover all of it. */
final class LogEndReplies {
  private LogEndReplies() {}

  static void serve(Host host, Catalog catalog, CommittedLog log, FactIndex index) {
    host.network()
        .listen(
            Topic.LOG_END,
            (from, body) -> {
              var asked = LogEnd.Request.decode(body);
              if (log.leads() && catalog.current().tallies().contains(from)) {
                LogEnd end = endOf(log, asked.round());
                if (catalog
                    .current()
                    .office()
                    .filter(it -> it.nodes().contains(host.name()))
                    .isPresent()) {
                  end =
                      end.withFirstOpen(
                          IntStream.range(0, end.closes().size())
                              .mapToObj(index.references().open()::firstClock)
                              .toList());
                }
                LogEnd reply = asked.wantsOldest() ? end.withOldest(index.oldestClock()) : end;
                host.network().send(from, Topic.LOG_END, reply.encode());
              }
            });
  }

  static LogEnd endOf(CommittedLog log, long round) {
    CommittedLog.Prefix all = log.prefix(log.length());
    List<Long> closes = all.marks().stream().map(Mark::through).toList();
    return new LogEnd(round, all.position(), closes, all.horizon(), log.newest());
  }
}
