package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the codec of a declared type. It supports records, sealed interfaces, enums, lists, sets,
 * maps, the types of {@link #createLeafCodecs}, and classes with the methods {@code toSerialized}
 * and {@code fromSerialized}, which convert to and from one of those. Any component or element may
 * be null.
 */
final class ComponentCodecs {
  /** A longer array is copied whole, such as the random ids of a file list. */
  private static final int MAX_VARINT_ARRAY_LENGTH = 2048;

  private static final Map<Type, ComponentCodec> CODECS = createLeafCodecs();

  private ComponentCodecs() {}

  static ComponentCodec get(Type type) {
    ComponentCodec codec = CODECS.get(type);
    if (codec == null) {
      codec = create(type);
      CODECS.put(type, codec);
    }
    return codec;
  }

  private static Map<Type, ComponentCodec> createLeafCodecs() {
    ComponentCodec booleans = convert(Boolean.class, flag -> flag ? 1 : 0, number -> number != 0);
    ComponentCodec integers = convert(Integer.class, number -> number, Math::toIntExact);
    ComponentCodec longs = convert(Long.class, number -> number, number -> number);
    ComponentCodec doubles =
        convert(Double.class, Double::doubleToRawLongBits, Double::longBitsToDouble);
    Map<Type, ComponentCodec> codecs =
        new ConcurrentHashMap<>(
            Map.of(
                boolean.class, booleans,
                Boolean.class, booleans,
                int.class, integers,
                Integer.class, integers,
                long.class, longs,
                Long.class, longs,
                double.class, doubles,
                Double.class, doubles));
    codecs.put(
        byte[].class,
        define(byte[].class, (bytes, output) -> output.writeBytes(bytes), MessageInput::readBytes));
    codecs.put(
        int[].class,
        define(int[].class, ComponentCodecs::writeIntegers, ComponentCodecs::readIntegers));
    codecs.put(
        long[].class,
        define(long[].class, ComponentCodecs::writeLongs, ComponentCodecs::readLongs));
    codecs.put(
        String.class,
        define(String.class, ComponentCodecs::writeString, ComponentCodecs::readString));
    codecs.put(
        ZoneId.class,
        define(
            ZoneId.class,
            (zone, output) -> writeString(zone.getId(), output),
            input -> ZoneId.of(readString(input))));
    codecs.put(
        UUID.class,
        define(
            UUID.class,
            (id, output) -> {
              output.writeLong(id.getMostSignificantBits());
              output.writeLong(id.getLeastSignificantBits());
            },
            input -> new UUID(input.readLong(), input.readLong())));
    codecs.put(
        RoaringBitmap.class,
        define(RoaringBitmap.class, ComponentCodecs::writeBitmap, ComponentCodecs::readBitmap));
    return codecs;
  }

  private static ComponentCodec create(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return new CollectionCodec(get(arguments[0]), ArrayList::new);
      }
      if (generic.getRawType() == Set.class) {
        return new CollectionCodec(get(arguments[0]), LinkedHashSet::new);
      }
      return generic.getRawType() == Map.class
          ? new MapCodec(get(arguments[0]), get(arguments[1]))
          : get(generic.getRawType());
    }
    if (!(type instanceof Class<?> declared)) {
      throw new IllegalArgumentException("a message cannot hold a " + type.getTypeName());
    }
    if (declared.isEnum()) {
      Object[] constants = declared.getEnumConstants();
      return convert(
          Object.class,
          constant -> ((Enum<?>) constant).ordinal(),
          ordinal -> constants[(int) ordinal]);
    }
    if (declared.isRecord()) {
      return new RecordCodec(declared);
    }
    return declared.isInterface() && declared.isSealed()
        ? new SealedCodec(declared)
        : createConverter(declared);
  }

  private static ComponentCodec createConverter(Class<?> type) {
    try {
      Method exporter = type.getDeclaredMethod("toSerialized");
      Method importer = type.getDeclaredMethod("fromSerialized", exporter.getReturnType());
      exporter.setAccessible(true);
      importer.setAccessible(true);
      ComponentCodec codec = get(exporter.getGenericReturnType());
      return define(
          Object.class,
          (value, output) -> codec.write(callReflectively(() -> exporter.invoke(value)), output),
          input -> callReflectively(() -> importer.invoke(null, codec.read(input))));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException("a message cannot hold a " + type.getTypeName(), e);
    }
  }

  private static <T> ComponentCodec convert(
      Class<T> type, ToLongFunction<T> exporter, LongFunction<T> importer) {
    return define(
        type,
        (value, output) -> output.writeLong(exporter.applyAsLong(value)),
        input -> importer.apply(input.readLong()));
  }

  private static <T> ComponentCodec define(
      Class<T> type, BiConsumer<T, MessageOutput> writer, Function<MessageInput, T> reader) {
    return new ComponentCodec() {
      @Override
      public void write(Object value, MessageOutput output) {
        writer.accept(type.cast(value), output);
      }

      @Override
      public Object read(MessageInput input) {
        return reader.apply(input);
      }
    };
  }

  private static void writeString(String text, MessageOutput output) {
    output.writeBytes(text.getBytes(UTF_8));
  }

  private static String readString(MessageInput input) {
    return new String(input.readBytes(), UTF_8);
  }

  private static void writeIntegers(int[] values, MessageOutput output) {
    output.writeLong(values.length);
    for (int value : values) {
      output.writeLong(value);
    }
  }

  private static int[] readIntegers(MessageInput input) {
    int[] values = new int[input.readLength()];
    Arrays.setAll(values, _ -> input.readInt());
    return values;
  }

  private static void writeLongs(long[] values, MessageOutput output) {
    output.writeLong(values.length);
    if (values.length > MAX_VARINT_ARRAY_LENGTH) {
      ByteBuffer buffer = ByteBuffer.allocate(Math.multiplyExact(values.length, Long.BYTES));
      buffer.asLongBuffer().put(values);
      output.writeBytes(buffer.array());
      return;
    }
    for (long value : values) {
      output.writeLong(value);
    }
  }

  private static long[] readLongs(MessageInput input) {
    long[] values = new long[input.readLength()];
    if (values.length > MAX_VARINT_ARRAY_LENGTH) {
      ByteBuffer.wrap(input.readBytes()).asLongBuffer().get(values);
    } else {
      Arrays.setAll(values, _ -> input.readLong());
    }
    return values;
  }

  private static void writeBitmap(RoaringBitmap bitmap, MessageOutput output) {
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    output.writeBytes(buffer.array());
  }

  private static RoaringBitmap readBitmap(MessageInput input) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(input.readBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bitmap;
  }

  private interface ReflectiveCall {
    Object call() throws ReflectiveOperationException;
  }

  private static Object callReflectively(ReflectiveCall call) {
    try {
      return call.call();
    } catch (ReflectiveOperationException e) {
      throw WharfException.from(
          e instanceof InvocationTargetException ? requireNonNull(e.getCause()) : e);
    }
  }

  private record CollectionCodec(
      ComponentCodec elements, IntFunction<Collection<@Nullable Object>> factory)
      implements ComponentCodec {
    @Override
    public void write(Object value, MessageOutput output) {
      // The size and the elements of a concurrent collection must agree.
      Object[] items = ((Collection<?>) value).toArray();
      output.writeLong(items.length);
      for (Object item : items) {
        output.writeNullable(item, elements);
      }
    }

    @Override
    public Object read(MessageInput input) {
      int size = input.readLength();
      Collection<@Nullable Object> items = factory.apply(size);
      for (int index = 0; index < size; index++) {
        items.add(input.readNullable(elements));
      }
      return items;
    }
  }

  /** A key is never null, so a null one ends the entries. */
  private record MapCodec(ComponentCodec keys, ComponentCodec values) implements ComponentCodec {
    @Override
    public void write(Object value, MessageOutput output) {
      ((Map<?, ?>) value)
          .forEach(
              (key, item) -> {
                output.writeNullable(requireNonNull(key), keys);
                output.writeNullable(item, values);
              });
      output.writeNullable(null, keys);
    }

    @Override
    public Object read(MessageInput input) {
      Map<Object, @Nullable Object> items = new LinkedHashMap<>();
      for (Object key = input.readNullable(keys); key != null; key = input.readNullable(keys)) {
        items.put(key, input.readNullable(values));
      }
      return items;
    }
  }

  private static final class SealedCodec implements ComponentCodec {
    private final Class<?>[] variants;
    private final ComponentCodec[] codecs;

    SealedCodec(Class<?> type) {
      variants = type.getPermittedSubclasses();
      codecs = Arrays.stream(variants).map(ComponentCodecs::get).toArray(ComponentCodec[]::new);
    }

    @Override
    public void write(Object value, MessageOutput output) {
      int index = 0;
      while (!variants[index].isInstance(value)) {
        index++;
      }
      output.writeLong(index);
      codecs[index].write(value, output);
    }

    @Override
    public Object read(MessageInput input) {
      return codecs[input.readInt()].read(input);
    }
  }

  private static final class RecordCodec implements ComponentCodec {
    private final Field[] fields;
    private final Constructor<?> constructor;

    /** Null until the first use, because records may contain themselves. */
    private volatile ComponentCodec @Nullable [] componentCodecs;

    RecordCodec(Class<?> type) {
      RecordComponent[] components = type.getRecordComponents();
      fields = new Field[components.length];
      Arrays.setAll(
          fields,
          index ->
              (Field) callReflectively(() -> type.getDeclaredField(components[index].getName())));
      constructor =
          (Constructor<?>)
              callReflectively(
                  () ->
                      type.getDeclaredConstructor(
                          Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new)));
      AccessibleObject.setAccessible(fields, true);
      constructor.setAccessible(true);
    }

    private ComponentCodec[] getCodecs() {
      ComponentCodec[] codecs = componentCodecs;
      if (codecs == null) {
        codecs =
            Arrays.stream(fields)
                .map(field -> get(field.getGenericType()))
                .toArray(ComponentCodec[]::new);
        componentCodecs = codecs;
      }
      return codecs;
    }

    @Override
    public void write(Object value, MessageOutput output) {
      ComponentCodec[] codecs = getCodecs();
      for (int index = 0; index < fields.length; index++) {
        Field field = fields[index];
        Object component = callReflectively(() -> field.get(value));
        if (field.getType().isPrimitive()) {
          codecs[index].write(component, output);
        } else {
          output.writeNullable(component, codecs[index]);
        }
      }
    }

    @Override
    public Object read(MessageInput input) {
      ComponentCodec[] codecs = getCodecs();
      @Nullable Object[] components = new Object[fields.length];
      for (int index = 0; index < fields.length; index++) {
        components[index] =
            fields[index].getType().isPrimitive()
                ? codecs[index].read(input)
                : input.readNullable(codecs[index]);
      }
      return callReflectively(() -> constructor.newInstance(components));
    }
  }
}
