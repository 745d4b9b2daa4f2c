package dev.tallymark.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;

/** Pages that an engine reaches as it does a file's. One that is given back turns to rubbish. */
final class FilePages implements Pages {
  private final Map<Page, MemorySegment> out = new HashMap<>();

  @Override
  public Page take() {
    MemorySegment memory = MemorySegment.ofArray(new double[(int) Pages.pageBytes() / Long.BYTES]);
    Page page = Page.inFile(memory);
    out.put(page, memory);
    return page;
  }

  @Override
  public void give(Page page) {
    assertThat(out).containsKey(page);
    requireNonNull(out.remove(page)).fill((byte) 0x5A);
  }

  long bytes() {
    return out.size() * Pages.pageBytes();
  }
}
