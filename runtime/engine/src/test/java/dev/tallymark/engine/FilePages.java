package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Pages that an engine reaches as it does a file's. One that is given back turns to rubbish. */
final class FilePages implements Pages {
  private final Set<MemorySegment> out = Collections.newSetFromMap(new IdentityHashMap<>());

  @Override
  public MemorySegment take() {
    MemorySegment page = MemorySegment.ofArray(new double[(int) Pages.pageBytes() / Long.BYTES]);
    out.add(page);
    return page;
  }

  @Override
  public void give(MemorySegment page) {
    assertThat(out.remove(page)).isTrue();
    page.fill((byte) 0x5A);
  }

  long bytes() {
    return out.size() * Pages.pageBytes();
  }
}
