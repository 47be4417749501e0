package io.kiloshard.protocol;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.TableSet;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fills every component of a record by reflection, so a component that the schema lacks shows. */
final class RandomMessages {
  private final Random random = new Random(1);

  <T> T createMessage(Class<T> type) {
    return type.cast(createObject(type));
  }

  private Object createValue(AnnotatedType type) {
    if (type.isAnnotationPresent(Nullable.class)
        && !(type instanceof AnnotatedArrayType array
            && array.getAnnotatedGenericComponentType() instanceof AnnotatedArrayType)
        && random.nextInt(3) == 0) {
      return null;
    }
    if (type.getType() instanceof ParameterizedType generic && generic.getRawType() == Map.class) {
      return random.nextBoolean() ? Map.of() : Map.of(random.nextInt(), random.nextLong());
    }
    if (type instanceof AnnotatedParameterizedType collection) {
      List<Object> elements =
          Stream.generate(() -> createValue(collection.getAnnotatedActualTypeArguments()[0]))
              .limit(random.nextInt(4))
              .toList();
      return ((ParameterizedType) type.getType()).getRawType().equals(Set.class)
          ? Set.copyOf(elements)
          : elements;
    }
    return createObject((Class<?>) type.getType());
  }

  private Object createObject(Class<?> type) {
    if (type.isArray()) {
      Object array = Array.newInstance(type.getComponentType(), random.nextInt(4));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, createObject(type.getComponentType()));
      }
      return array;
    }
    if (type.isEnum()) {
      return chooseElement(List.of(type.getEnumConstants()));
    }
    if (type.isSealed()) {
      return createObject(
          chooseElement(
              Arrays.stream(type.getPermittedSubclasses())
                  .filter(subclass -> subclass != ShardReply.Topology.class)
                  .toList()));
    }
    return type.isRecord() && type != RowBatch.class ? createRecord(type) : createLeaf(type);
  }

  private Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      return type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              Arrays.stream(components)
                  .map(part -> createValue(part.getAnnotatedType()))
                  .toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create a random " + type, e);
    }
  }

  private Object createLeaf(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "byte" -> (byte) random.nextInt();
      case "short", "Short" -> (short) random.nextInt();
      case "int", "Integer" -> random.nextInt() >> random.nextInt(Integer.SIZE);
      case "long", "Long" -> random.nextLong() >> random.nextInt(Long.SIZE);
      case "String" -> createString();
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "BucketSet" -> createBuckets();
      case "RowBatch" -> RowBatch.encodeRows(List.<byte[][]>of(createMessage(byte[][].class)));
      case "SessionSettings" -> new SessionSettings(createString(), Map.of("a", createString()));
      case "ShardGroup" -> new ShardGroup(List.of(createMessage(ShardGroup.Assignment.class)));
      case "SqlException" -> new SqlException("23505", createString()).withHint(createString());
      case "TableSet" ->
          TableSet.fromHashes(random.nextBoolean() ? null : createMessage(int[].class));
      default -> throw new IllegalArgumentException("no generator for " + type);
    };
  }

  private BucketSet createBuckets() {
    return BucketSet.of(random.ints(random.nextInt(3), 0, Buckets.COUNT).toArray());
  }

  private String createString() {
    return "naïve\0 𝄞".repeat(random.nextInt(3));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
