package dev.tallymark.bench.contrast;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Roster;
import java.util.List;

/**
 * One program's answers on the production nodes, while a recursion shares the depots' lines.
 *
 * @param bytes all that went over those lines
 */
record Flood(Arrivals watched, long bytes) {
  enum Neighbor {
    NONE("nothing"),
    PLANNED("the recursion, as we plan it"),
    HASHED("the recursion, with hashed joins");

    final String words;

    Neighbor(String words) {
      this.words = words;
    }
  }

  static Flood run(
      Setting setting, long bitsPerSecond, Source watched, Source recursion, Neighbor neighbor) {
    var world = new World(setting.seed());
    var lines = new Uplinks(world, bitsPerSecond);
    List<String> tallies = setting.genesis().fleet().tallies();
    var fleet =
        new RealFleet(
            world, setting, host -> tallies.contains(host.name()) ? host : lines.behindLine(host));
    Arrivals arrivals = fleet.deploy(watched);
    switch (neighbor) {
      case NONE -> {}
      case PLANNED -> fleet.deploy(recursion);
      case HASHED -> hashAcrossOwners(world, setting, lines, recursion);
    }
    fleet.play();
    return new Flood(arrivals, lines.bytes());
  }

  private static void hashAcrossOwners(World world, Setting setting, Uplinks lines, Source source) {
    List<String> owners =
        setting.genesis().fleet().sites().values().stream().map(Site::owner).toList();
    var joins =
        new HashedJoins(
            Language.check(setting.genesis().schema(), source).orElseThrow(),
            owners.size(),
            (from, tuple, arrive) ->
                lines.carry(
                    owners.get(from), Values.encode(tuple).length, () -> world.after(1, arrive)));
    var roster = new Roster(setting.depots());
    for (Script.Upload upload : setting.script().uploads()) {
      world.after(
          upload.moment() - world.now(),
          () ->
              upload
                  .facts()
                  .forEach(
                      fact ->
                          joins.add(roster.indexOf(fact.depot()), fact.stream(), fact.values())));
    }
  }
}
