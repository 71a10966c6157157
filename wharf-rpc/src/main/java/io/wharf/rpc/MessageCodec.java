package io.wharf.rpc;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.wharf.type.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.module.SimpleValueInstantiators;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Serializes records without annotations. A record is the array of its components, and a value of a
 * sealed interface is tagged with its record's name, so only classes that the declared types permit
 * are instantiated.
 */
public final class MessageCodec {
  private static final int MAX_NESTING_DEPTH = 20_000;

  private static final ObjectMapper MAPPER =
      SmileMapper.builder(
              SmileFactory.builder()
                  .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
                  .enable(SmileWriteFeature.CHECK_SHARED_STRING_VALUES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_NESTING_DEPTH)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .annotationIntrospector(new RecordIntrospector())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .addModule(
              new SimpleModule()
                  .setValueInstantiators(new RecordInstantiators())
                  .addSerializer(long[].class, new LongArraySerializer())
                  .addDeserializer(long[].class, new LongArrayDeserializer())
                  .addDeserializer(Type.Member.class, new MemberDeserializer())
                  .addSerializer(RoaringBitmap.class, new BitmapSerializer())
                  .addDeserializer(RoaringBitmap.class, new BitmapDeserializer()))
          .build();

  /** For each request class, the type argument with which it implements {@link Request}. */
  private static final ClassValue<JavaType> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> requestClass) {
          return MAPPER.constructType(requestClass).findTypeParameters(Request.class)[0];
        }
      };

  private MessageCodec() {}

  public static byte[] encode(Object message) {
    return MAPPER.writeValueAsBytes(message);
  }

  public static <T> T decode(byte[] encoded, Class<T> messageClass) {
    return MAPPER.readValue(encoded, messageClass);
  }

  static byte[] encodeReply(Object reply, Class<?> requestClass) {
    return MAPPER.writerFor(REPLY_TYPES.get(requestClass)).writeValueAsBytes(reply);
  }

  static <R> R decodeReply(byte[] encoded, Request<R> request) {
    return MAPPER.readValue(encoded, REPLY_TYPES.get(request.getClass()));
  }

  private static final class RecordIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      if (annotated instanceof AnnotatedClass && belongsToSealedHierarchy(annotated.getRawType())) {
        return JsonTypeInfo.Value.construct(
            JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.WRAPPER_ARRAY, null, null, false, null);
      }
      return null;
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return isSealedInterface(type)
          ? Arrays.stream(type.getPermittedSubclasses()).map(NamedType::new).toList()
          : null;
    }

    @Override
    public JsonFormat.@Nullable Value findFormat(MapperConfig<?> config, Annotated annotated) {
      return annotated instanceof AnnotatedClass && annotated.getRawType().isRecord()
          ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
          : null;
    }

    private static boolean belongsToSealedHierarchy(Class<?> type) {
      return isSealedInterface(type)
          || (type.isRecord() && Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed));
    }

    private static boolean isSealedInterface(Class<?> type) {
      return type.isInterface() && type.isSealed();
    }
  }

  /** Jackson adapts a method handle in each call of a constructor, which is half of decoding. */
  private static final class RecordInstantiators extends SimpleValueInstantiators {
    private static final long serialVersionUID = 1;

    @Override
    public ValueInstantiator modifyValueInstantiator(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        ValueInstantiator original) {
      if (!(original instanceof StdValueInstantiator standard
          && standard.getWithArgsCreator() instanceof AnnotatedConstructor creator)) {
        return original;
      }
      Constructor<?> constructor = creator.getAnnotated();
      constructor.setAccessible(true);
      return new StdValueInstantiator(standard) {
        @Override
        public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
          try {
            return constructor.newInstance(arguments);
          } catch (ReflectiveOperationException e) {
            throw rewrapCtorProblem(context, e);
          }
        }
      };
    }
  }

  /** Copies a long array whole, such as the random ids of a file list. Short ones keep varints. */
  private static final class LongArraySerializer extends ValueSerializer<long[]> {
    private static final int MIN_BINARY_LENGTH = 2048;

    @Override
    public void serialize(long[] values, JsonGenerator generator, SerializationContext context) {
      if (values.length < MIN_BINARY_LENGTH) {
        generator.writeArray(values, 0, values.length);
        return;
      }
      ByteBuffer buffer = ByteBuffer.allocate(Math.multiplyExact(values.length, Long.BYTES));
      buffer.asLongBuffer().put(values);
      generator.writeBinary(buffer.array());
    }
  }

  private static final class LongArrayDeserializer extends ValueDeserializer<long[]> {
    @Override
    public long[] deserialize(JsonParser parser, DeserializationContext context) {
      if (parser.isExpectedStartArrayToken()) {
        LongStream.Builder values = LongStream.builder();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          values.add(parser.getLongValue());
        }
        return values.build().toArray();
      }
      LongBuffer buffer = ByteBuffer.wrap(parser.getBinaryValue()).asLongBuffer();
      long[] values = new long[buffer.remaining()];
      buffer.get(values);
      return values;
    }
  }

  private static final class BitmapSerializer extends ValueSerializer<RoaringBitmap> {
    @Override
    public void serialize(
        RoaringBitmap bitmap, JsonGenerator generator, SerializationContext context) {
      ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
      bitmap.serialize(buffer);
      generator.writeBinary(buffer.array());
    }
  }

  private static final class BitmapDeserializer extends ValueDeserializer<RoaringBitmap> {
    @Override
    public RoaringBitmap deserialize(JsonParser parser, DeserializationContext context) {
      RoaringBitmap bitmap = new RoaringBitmap();
      try {
        bitmap.deserialize(ByteBuffer.wrap(parser.getBinaryValue()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return bitmap;
    }
  }

  /**
   * Jackson cannot derive the deserializers of records that contain each other without an interface
   * between them.
   */
  private static final class MemberDeserializer extends ValueDeserializer<Type.Member> {
    private record Components(String name, Type type) {}

    @Override
    public Type.Member deserialize(JsonParser parser, DeserializationContext context) {
      Components member = context.readValue(parser, Components.class);
      return new Type.Member(member.name(), member.type());
    }
  }
}
