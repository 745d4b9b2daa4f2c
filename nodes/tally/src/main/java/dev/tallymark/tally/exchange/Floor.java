package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Where an outbox starts, now that its receivers have saved what came before.
 *
 * @param version of the catalog. No program with a later id had a tuple in what is gone.
 */
record Floor(Lives lives, long position, long version) {
  boolean isMetBy(Trail trail) {
    return lives.resume(trail) >= position;
  }

  Place place() {
    return new Place(lives.current(), position);
  }

  Out write(Out out) {
    return out.bytes(lives.encode()).natural(position).natural(version);
  }

  static Floor read(In in) {
    return new Floor(Lives.decode(in.bytes()), in.natural(), in.natural());
  }
}
