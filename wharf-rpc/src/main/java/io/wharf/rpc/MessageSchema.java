package io.wharf.rpc;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Names a request by its class and by a hash of all types in it and in its reply. Records are
 * encoded by position, so a build whose records differ must refuse the request, not misread it.
 */
public final class MessageSchema {
  /** Changes with the byte layout of {@link ComponentCodecs}. */
  private static final String ENCODING_NAME = "varint records";

  private static final ClassValue<String> LABELS =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> requestClass) {
          return requestClass.getSimpleName()
              + "/"
              + Integer.toHexString(computeHash(requestClass));
        }
      };

  private MessageSchema() {}

  static String getLabel(Class<?> requestClass) {
    return LABELS.get(requestClass);
  }

  /** Returns a hash that changes whenever the encoding of {@code messageClass} does. */
  public static int computeHash(Class<?> messageClass) {
    List<String> description = new ArrayList<>(List.of(ENCODING_NAME));
    Set<Class<?>> visited = new HashSet<>();
    describeType(messageClass, description, visited);
    for (Type request : messageClass.getGenericInterfaces()) {
      describeType(request, description, visited);
    }
    return description.hashCode();
  }

  private static void describeType(Type type, List<String> description, Set<Class<?>> visited) {
    if (type instanceof ParameterizedType parameterized) {
      describeType(parameterized.getRawType(), description, visited);
      for (Type argument : parameterized.getActualTypeArguments()) {
        describeType(argument, description, visited);
      }
    } else if (type instanceof Class<?> named) {
      description.add(named.getSimpleName());
      if (visited.add(named)) {
        describeMembers(named, description, visited);
      }
    }
  }

  private static void describeMembers(
      Class<?> type, List<String> description, Set<Class<?>> visited) {
    if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        // A node then fails at its start if it registers a request that it could not encode.
        ComponentCodec _ = ComponentCodecs.get(component.getGenericType());
        description.add(component.getName());
        describeType(component.getGenericType(), description, visited);
      }
    } else if (type.isEnum()) {
      description.add(Arrays.toString(type.getEnumConstants()));
    } else if (type.isArray()) {
      describeType(type.getComponentType(), description, visited);
    } else if (type.isInterface() && type.isSealed()) {
      for (Class<?> subclass : type.getPermittedSubclasses()) {
        describeType(subclass, description, visited);
      }
    }
  }
}
