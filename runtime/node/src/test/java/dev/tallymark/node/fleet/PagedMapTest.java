package dev.tallymark.node.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PagedMapTest {
  @Test
  void itAgreesWithATreeMapAsItGrowsAndShrinks() {
    var random = new Random(1);
    var plain = new TreeMap<String, Integer>();
    var versions = new ArrayList<>(List.of(PagedMap.of(plain)));
    for (int step = 0; step < 4_000; step++) {
      String key = "k" + random.nextInt(600);
      if (random.nextInt(4_000) > step + 500) {
        int value = random.nextInt(3);
        plain.put(key, value);
        versions.add(versions.getLast().with(key, value));
      } else {
        plain.remove(key);
        versions.add(versions.getLast().without(key));
      }
      PagedMap<Integer> paged = versions.getLast();
      assertThat(List.copyOf(paged.entrySet())).isEqualTo(List.copyOf(plain.entrySet()));
      assertThat(paged.get(key)).isEqualTo(plain.get(key));
      assertThat(paged.subMap(key, key + "5")).isEqualTo(plain.subMap(key, key + "5"));

      PagedMap<Integer> older = versions.get(Math.max(0, step - random.nextInt(40)));
      var patched = new TreeMap<>(older);
      paged.forEachChangeSince(
          older,
          (changed, before, after) -> {
            assertThat(before).isNotEqualTo(after).isEqualTo(patched.get(changed));
            patched.compute(changed, (_, _) -> after);
          });
      assertThat(patched).isEqualTo(plain);
    }
  }

  @Test
  void aChangeIsSummedUpByItsOwnPage() {
    PagedMap<Integer> map = PagedMap.of(new TreeMap<>());
    for (int i = 0; i < 3_000; i++) {
      map = map.with("k" + i, i);
    }
    var visited = new ArrayList<Integer>();
    PagedMap.Summary<Integer, Boolean> visit = visited::addAll;
    map.summaries(visit);
    assertThat(visited).hasSize(3_000);

    visited.clear();
    map.with("k1500x", -1).summaries(visit);
    assertThat(visited).contains(-1).hasSizeLessThanOrEqualTo(PagedMap.PAGE_ENTRIES + 1);
  }

  @Test
  void aUnionIsSortedThoughItsPartsInterleave() {
    PagedMap<Integer> outer = PagedMap.of(new TreeMap<>(Map.of("a", 1, "c", 3)));
    PagedMap<Integer> inner = PagedMap.of(new TreeMap<>(Map.of("b", 2)));
    assertThat(PagedMap.union(List.of(outer, inner)).values()).containsExactly(1, 2, 3);
  }
}
