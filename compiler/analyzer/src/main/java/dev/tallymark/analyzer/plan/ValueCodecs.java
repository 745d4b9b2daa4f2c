package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Builds the codec of a type from its declaration: records, sealed interfaces, enums, lists,
 * optionals, numbers and text. It throws for any other type, and then no plan can be stored at all.
 */
final class ValueCodecs {
  private final Map<Type, ValueCodec> known = new HashMap<>();

  private ValueCodecs() {
    scalar(Boolean.class, false, (value, out) -> out.flag(value), In::flag);
    scalar(Long.class, 0L, (value, out) -> out.signed(value), In::signed);
    scalar(Integer.class, 0, (value, out) -> out.signed(value), in -> (int) in.signed());
    scalar(
        OptionalLong.class,
        OptionalLong.empty(),
        (value, out) -> out.list(value.stream().boxed().toList(), (one, o) -> o.signed(one)),
        in -> in.list(In::signed).stream().mapToLong(one -> one).findFirst());
    scalar(
        OptionalInt.class,
        OptionalInt.empty(),
        (value, out) -> out.list(value.stream().boxed().toList(), (one, o) -> o.signed(one)),
        in -> in.list(In::signed).stream().mapToInt(Long::intValue).findFirst());
    known.put(boolean.class, resolve(Boolean.class));
    known.put(long.class, resolve(Long.class));
    known.put(int.class, resolve(Integer.class));
    known.put(String.class, new TextCodec());
    // A running plan has no use for places in the source, and every node has the schema.
    known.put(Span.class, new NotStored(_ -> Span.NOWHERE));
    known.put(Schema.class, new NotStored(ValueCodec.Context::schema));
  }

  static ValueCodec of(Type type) {
    return new ValueCodecs().resolve(type);
  }

  private <T> void scalar(Class<T> type, T empty, BiConsumer<T, Out> write, Function<In, T> read) {
    known.put(type, new Scalar(empty, (v, out) -> write.accept(type.cast(v), out), read::apply));
  }

  private ValueCodec resolve(Type type) {
    if (known.get(type) instanceof ValueCodec codec) {
      return codec;
    }
    return switch (type) {
      case ParameterizedType list when list.getRawType() == List.class ->
          new ListCodec(resolve(list.getActualTypeArguments()[0]));
      case ParameterizedType optional when optional.getRawType() == Optional.class ->
          new OptionalCodec(resolve(optional.getActualTypeArguments()[0]));
      case Class<?> constants when constants.isEnum() -> enumCodec(constants);
      case Class<?> record when record.isRecord() -> recordCodec(record);
      case Class<?> sealed when sealed.isSealed() -> variantCodec(sealed);
      default -> throw new IllegalArgumentException("a plan cannot hold a " + type);
    };
  }

  private ValueCodec recordCodec(Class<?> type) {
    var fields = new RecordCodec(type);
    ValueCodec codec = type == Relation.class ? new RelationCodec(fields) : fields;
    known.put(type, codec);
    fields.resolveFields(this::resolve);
    return codec;
  }

  private ValueCodec variantCodec(Class<?> type) {
    var codec = new VariantCodec(new HashMap<>());
    known.put(type, codec);
    variants(type).forEach(v -> ValueCodec.putByName(codec.byTag, v.getSimpleName(), resolve(v)));
    return codec;
  }

  private static Stream<Class<?>> variants(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ValueCodecs::variants).distinct()
        : Stream.of(type);
  }

  private static ValueCodec enumCodec(Class<?> type) {
    var codec = new EnumCodec(new HashMap<>());
    for (Object constant : type.getEnumConstants()) {
      ValueCodec.putByName(codec.byTag, ((Enum<?>) constant).name(), constant);
    }
    return codec;
  }

  private record Scalar(Object none, BiConsumer<Object, Out> writer, Function<In, Object> reader)
      implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      writer.accept(value, out);
    }

    @Override
    public Object read(In in, Context context) {
      return reader.apply(in);
    }

    @Override
    public boolean isEmpty(Object value) {
      return value.equals(none);
    }

    @Override
    public Optional<Object> empty(Context context) {
      return Optional.of(none);
    }
  }

  private record TextCodec() implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      out.text((String) value);
    }

    @Override
    public Object read(In in, Context context) {
      return context.intern(in.text());
    }
  }

  private record NotStored(Function<Context, Object> value) implements ValueCodec {
    @Override
    public void write(Object ignored, Out out, Context context) {}

    @Override
    public Object read(In in, Context context) {
      return value.apply(context);
    }

    @Override
    public boolean isEmpty(Object ignored) {
      return true;
    }

    @Override
    public Optional<Object> empty(Context context) {
      return Optional.of(value.apply(context));
    }
  }

  private record ListCodec(ValueCodec element) implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      out.list((List<?>) value, (item, _) -> element.write(item, out, context));
    }

    @Override
    public Object read(In in, Context context) {
      return List.copyOf(in.list(_ -> element.read(in, context)));
    }

    @Override
    public boolean isEmpty(Object value) {
      return ((List<?>) value).isEmpty();
    }

    @Override
    public Optional<Object> empty(Context context) {
      return Optional.of(List.of());
    }
  }

  private record OptionalCodec(ValueCodec element) implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      out.flag(!isEmpty(value));
      ((Optional<?>) value).ifPresent(present -> element.write(present, out, context));
    }

    @Override
    public Object read(In in, Context context) {
      return in.flag() ? Optional.of(element.read(in, context)) : Optional.empty();
    }

    @Override
    public boolean isEmpty(Object value) {
      return ((Optional<?>) value).isEmpty();
    }

    @Override
    public Optional<Object> empty(Context context) {
      return Optional.of(Optional.empty());
    }
  }

  private record EnumCodec(Map<Integer, Object> byTag) implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      out.natural(ValueCodec.tagOf(((Enum<?>) value).name()));
    }

    @Override
    public Object read(In in, Context context) {
      return ValueCodec.byTag(byTag, in.index());
    }
  }

  private record VariantCodec(Map<Integer, ValueCodec> byTag) implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      int tag = ValueCodec.tagOf(value.getClass().getSimpleName());
      ValueCodec.byTag(byTag, tag).write(value, out.natural(tag), context);
    }

    @Override
    public Object read(In in, Context context) {
      return ValueCodec.byTag(byTag, in.index()).read(in, context);
    }
  }

  /** A relation of the schema is written by its name, and read as the schema's own. */
  private record RelationCodec(ValueCodec fields) implements ValueCodec {
    @Override
    public void write(Object value, Out out, Context context) {
      var relation = (Relation) value;
      if (inSchema(relation.name(), context).equals(Optional.of(relation))) {
        out.flag(true).text(relation.name());
      } else {
        fields.write(value, out.flag(false), context);
      }
    }

    @Override
    public Object read(In in, Context context) {
      return in.flag()
          ? inSchema(in.text(), context)
              .orElseThrow(() -> new In.Malformed("a plan names a relation that the schema lacks"))
          : fields.read(in, context);
    }

    private static Optional<Relation> inSchema(String name, Context context) {
      Schema schema = context.schema();
      return Stream.concat(schema.streams().stream(), schema.statics().stream())
          .filter(relation -> relation.name().equals(name))
          .findFirst();
    }
  }
}
