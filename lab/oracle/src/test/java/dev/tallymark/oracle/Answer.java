package dev.tallymark.oracle;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a subscriber would see. */
record Answer(Row row, long stamp, Need need) {
  record Row(String relation, List<Object> values) {
    static Set<Row> all(Map<String, Set<List<Object>>> model) {
      var rows = new LinkedHashSet<Row>();
      model.forEach((relation, set) -> set.forEach(values -> rows.add(new Row(relation, values))));
      return rows;
    }

    @Override
    public String toString() {
      return relation + values;
    }
  }

  static Answer of(Relation output, Tuple tuple) {
    var values = new ArrayList<>(Values.decode(tuple.values()));
    for (int i = 0; i < values.size(); i++) {
      if (output.columns().get(i).type() == Type.FLOAT) {
        values.set(i, Double.longBitsToDouble((Long) values.get(i)));
      }
    }
    return new Answer(new Row(output.name(), values), tuple.stamp(), tuple.need());
  }
}
