package dev.tallymark.analyzer.plan;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Writes a record by reflection, so that none of its fields can be forgotten. Each field is tagged
 * with a hash of its name, and left out if it is empty. So a field can be added without changing
 * the bytes of any record that does not use it. A tag that the reader does not know is an error.
 */
final class RecordCodec implements ValueCodec {
  private record Field(int position, Method accessor, ValueCodec codec) {}

  private final Class<?> type;
  private final SortedMap<Integer, Field> fields = new TreeMap<>();
  private final Map<Integer, ValueCodec> retired = new HashMap<>();
  private final Constructor<?> constructor;

  RecordCodec(Class<?> type) {
    this.type = type;
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new AssertionError("a record has a canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  /** This is a second step, because a record's fields may lead back to its own type. */
  void resolveFields(Function<Type, ValueCodec> codecs) {
    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      var field = new Field(fields.size(), accessor, codecs.apply(component.getGenericType()));
      ValueCodec.putByName(fields, component.getName(), field);
    }
    if (type.getAnnotation(RetiredFlags.class) instanceof RetiredFlags flags) {
      for (String name : flags.value()) {
        ValueCodec.putByName(retired, name, codecs.apply(boolean.class));
      }
    }
  }

  @Override
  public void write(Object value, Out out, Context context) {
    var present = new LinkedHashMap<Integer, Object>();
    fields.forEach(
        (tag, field) -> {
          Object held = get(field, value);
          if (!field.codec.isEmpty(held)) {
            present.put(tag, held);
          }
        });
    out.natural(present.size());
    for (Map.Entry<Integer, Object> entry : present.entrySet()) {
      ValueCodec.byTag(fields, entry.getKey())
          .codec
          .write(entry.getValue(), out.natural(entry.getKey()), context);
    }
  }

  @Override
  public Object read(In in, Context context) {
    List<Optional<Object>> values = new ArrayList<>();
    fields.values().forEach(_ -> values.add(Optional.empty()));
    context.enter();
    for (int left = in.index(); left > 0; left--) {
      int tag = in.index();
      if (retired.get(tag) instanceof ValueCodec dropped) {
        var _ = dropped.read(in, context);
      } else {
        Field field = ValueCodec.byTag(fields, tag);
        values.set(field.position, Optional.of(field.codec.read(in, context)));
      }
    }
    context.leave();
    Object[] arguments = new Object[values.size()];
    for (Field field : fields.values()) {
      arguments[field.position] =
          values
              .get(field.position)
              .or(() -> field.codec.empty(context))
              .orElseThrow(() -> malformed("lacks its " + field.accessor.getName()));
    }
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw malformed("is not valid: " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + type, e);
    }
  }

  private In.Malformed malformed(String why) {
    return new In.Malformed("a " + type.getSimpleName() + " " + why);
  }

  private static Object get(Field field, Object record) {
    try {
      return field.accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      // An accessor charges the budget for compiling, and throws when that is used up.
      if (e.getCause() instanceof RuntimeException thrown) {
        throw thrown;
      }
      throw new LinkageError("cannot call " + field.accessor, e);
    }
  }
}
