package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.seal.In;
import java.io.IOException;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/** The disks of a simulated fleet, as an earlier build wrote them. */
final class StoredDisks {
  private StoredDisks() {}

  /** The machines are down afterwards. */
  static void putInto(World world, String resource) throws IOException {
    try (var zip = new GZIPInputStream(StoredDisks.class.getResourceAsStream(resource))) {
      var in = new In(zip.readAllBytes());
      for (int machines = in.index(); machines > 0; machines--) {
        Machine<?> machine = requireNonNull(world.machine(in.text()));
        var items = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        for (int left = in.index(); left > 0; left--) {
          items.put(in.bytes(), in.bytes());
        }
        machine.restore(new FakeDisk.Copy(items));
      }
    }
  }
}
