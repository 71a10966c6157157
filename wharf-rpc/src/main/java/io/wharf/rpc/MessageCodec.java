package io.wharf.rpc;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/**
 * Serializes records without annotations. A record is the sequence of its components, and a value
 * of a sealed interface is tagged with its index among the permitted types, so only classes that
 * the declared types permit are instantiated. {@link ComponentCodecs} lists the supported types.
 */
public final class MessageCodec {
  /** For each request class, the codec of the type with which it implements {@link Request}. */
  private static final ClassValue<ComponentCodec> REPLY_CODECS =
      new ClassValue<>() {
        @Override
        protected ComponentCodec computeValue(Class<?> requestClass) {
          return ComponentCodecs.get(findReplyType(requestClass));
        }
      };

  private MessageCodec() {}

  /** The result must be decoded with the class of {@code message} itself. */
  public static byte[] encode(Object message) {
    return encode(message, ComponentCodecs.get(message.getClass()));
  }

  public static <T> T decode(byte[] encoded, Class<T> messageClass) {
    return messageClass.cast(decode(encoded, ComponentCodecs.get(messageClass)));
  }

  static byte[] encodeReply(Object reply, Class<?> requestClass) {
    return encode(reply, REPLY_CODECS.get(requestClass));
  }

  @SuppressWarnings("unchecked") // The codec is that of the request's R.
  static <R> R decodeReply(byte[] encoded, Request<R> request) {
    return (R) decode(encoded, REPLY_CODECS.get(request.getClass()));
  }

  private static byte[] encode(Object value, ComponentCodec codec) {
    MessageOutput output = new MessageOutput();
    codec.write(value, output);
    return output.toByteArray();
  }

  private static Object decode(byte[] encoded, ComponentCodec codec) {
    MessageInput input = new MessageInput(encoded);
    Object value = codec.read(input);
    input.requireEnd();
    return value;
  }

  private static Type findReplyType(Class<?> requestClass) {
    for (Type implemented : requestClass.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType request
          && request.getRawType() == Request.class) {
        return request.getActualTypeArguments()[0];
      }
    }
    throw new IllegalArgumentException(
        requestClass.getName() + " does not implement Request directly");
  }
}
