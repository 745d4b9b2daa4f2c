package dev.tallymark.server.http;

import dev.tallymark.analyzer.privacy.BlindedTests;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.node.fleet.InferenceAccount;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A depot's ledger: what has left it, and what rules can have learned there besides. */
record DisclosureCalls(String depot, Supervisor<Depot> supervisor) {
  private record Entry(LedgerTotals totals, BlindedTests tests) {
    Entry plus(Entry other) {
      return new Entry(totals.plus(other.totals), tests.plus(other.tests));
    }

    ObjectNode json() {
      var json = (ObjectNode) Json.tree(totals);
      return tests.equals(BlindedTests.NONE)
          ? json
          : json.set("blinded_tests", BlindingCalls.json(tests));
    }
  }

  void get(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    session.<Optional<SortedMap<Account, LedgerTotals>>>await(
        (machines, done) -> machines.role().ledger(done),
        ledger -> {
          var entries = new TreeMap<Account, Entry>();
          ledger
              .orElseThrow(
                  () -> Problem.unavailable("it has yet to compare ledgers with its partner"))
              .forEach(
                  (account, totals) -> entries.put(account, new Entry(totals, BlindedTests.NONE)));
          for (InferenceAccount one :
              session.ask(it -> it.catalog().current().blinding().inferences().values())) {
            entries.merge(
                new Account(one.program(), one.author()),
                new Entry(new LedgerTotals(0, 0, 0), one.tests()),
                Entry::plus);
          }
          exchange.reply(200, json(entries));
        });
  }

  private ObjectNode json(SortedMap<Account, Entry> ledger) {
    ObjectNode json = Json.object().put("depot", depot);
    json.set("programs", sumBy(ledger, Account::program));
    json.set("authors", sumBy(ledger, Account::author));
    ArrayNode accounts = json.putArray("accounts");
    ledger.forEach(
        (account, entry) ->
            accounts
                .addObject()
                .put("program", account.program())
                .put("author", account.author())
                .setAll(entry.json()));
    return json;
  }

  private static ObjectNode sumBy(
      SortedMap<Account, Entry> ledger, Function<Account, String> name) {
    var sums = new TreeMap<String, Entry>();
    ledger.forEach((account, entry) -> sums.merge(name.apply(account), entry, Entry::plus));
    ObjectNode json = Json.object();
    sums.forEach((key, sum) -> json.set(key, sum.json()));
    return json;
  }
}
