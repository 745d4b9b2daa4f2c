package dev.tallymark.tally.share;

import dev.tallymark.node.Kennel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The feeds, shelves and sieves of a twin. Each lasts as long as something reads it. */
final class Stock {
  final Map<Long, Feed> feeds = new HashMap<>();
  final Map<Shelf.Kind, Shelf> shelves = new LinkedHashMap<>();
  final Map<Sieve.Kind, Sieve> sieves = new LinkedHashMap<>();

  private final Kennel kennel;
  private final Tuning tuning;

  Stock(Kennel kennel, Tuning tuning) {
    this.tuning = tuning;
    this.kennel = kennel;
  }

  Feed feed(long extract) {
    return feeds.computeIfAbsent(extract, Feed::new);
  }

  Shelf shelf(Shelf.Kind kind) {
    return shelves.computeIfAbsent(
        kind,
        _ -> {
          var shelf = new Shelf(kind, new Cabinet(kennel.commons()));
          feed(kind.extract()).shelves.add(shelf);
          return shelf;
        });
  }

  Sieve sieve(Sieve.Kind kind) {
    return sieves.computeIfAbsent(
        kind,
        _ -> {
          var sieve = new Sieve(kind, new Cabinet(kennel.commons()), tuning);
          feedsOf(kind).forEach(feed -> feed.sieves.add(sieve));
          sieve.madeAfter = feedsOf(kind).mapToLong(feed -> feed.latestStamp).max().orElseThrow();
          return sieve;
        });
  }

  void dropUnread() {
    for (Shelf shelf : List.copyOf(shelves.values())) {
      if (shelf.ways.isEmpty()) {
        shelves.remove(shelf.kind);
        shelf.cabinet.close();
        feed(shelf.kind.extract()).shelves.remove(shelf);
      }
    }
    for (Sieve sieve : List.copyOf(sieves.values())) {
      if (sieve.members.isEmpty()) {
        sieves.remove(sieve.kind);
        sieve.cabinet.close();
        feedsOf(sieve.kind).forEach(feed -> feed.sieves.remove(sieve));
      }
    }
    feeds.values().removeIf(feed -> feed.inlets.isEmpty());
  }

  private Stream<Feed> feedsOf(Sieve.Kind kind) {
    return Stream.of(kind.candidates(), kind.witnesses()).distinct().map(this::feed);
  }
}
