package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.disclose.Account;
import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A depot's ledger of what has left it. */
record DisclosureCalls(String depot, Supervisor<Depot> supervisor) {
  void get(Exchange exchange) {
    new Session<>(exchange, supervisor)
        .<Optional<SortedMap<Account, LedgerTotals>>>await(
            (machines, done) -> machines.role().ledger(done),
            ledger ->
                exchange.reply(
                    200,
                    json(
                        ledger.orElseThrow(
                            () ->
                                Problem.unavailable(
                                    "it has yet to compare ledgers with its partner")))));
  }

  private ObjectNode json(SortedMap<Account, LedgerTotals> ledger) {
    ObjectNode json = Json.object().put("depot", depot);
    json.set("programs", Json.tree(sumBy(ledger, Account::program)));
    json.set("authors", Json.tree(sumBy(ledger, Account::author)));
    ArrayNode accounts = json.putArray("accounts");
    ledger.forEach(
        (account, totals) ->
            accounts
                .addObject()
                .put("program", account.program())
                .put("author", account.author())
                .setAll((ObjectNode) Json.tree(totals)));
    return json;
  }

  private static SortedMap<String, LedgerTotals> sumBy(
      SortedMap<Account, LedgerTotals> ledger, Function<Account, String> name) {
    var sums = new TreeMap<String, LedgerTotals>();
    ledger.forEach(
        (account, totals) -> sums.merge(name.apply(account), totals, LedgerTotals::plus));
    return sums;
  }
}
