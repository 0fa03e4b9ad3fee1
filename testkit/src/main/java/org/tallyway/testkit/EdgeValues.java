package org.tallyway.testkit;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Makes records whose fields lie at the edges of their ranges, so that a new field or kind is tried
 * unasked. Values are few, so that one command meets what another has left. Whatever a constructor
 * refuses is an {@link InvalidException}.
 */
public final class EdgeValues {
  private static final long MAX = Decoder.MAX_NUMBER;
  private static final List<Long> SMALL = List.of(0L, 0L, 1L, 1L, 2L, 3L);
  private static final List<Long> EDGES =
      List.of(
          255L,
          256L,
          1023L,
          1024L,
          (1L << 20) - 1,
          1L << 20,
          (1L << 31) - 1,
          1L << 31,
          MAX >> 20,
          (MAX >> 20) + 1,
          MAX >> 10,
          (MAX >> 10) + 1,
          MAX / 2 + 1,
          MAX - 1,
          MAX,
          MAX,
          MAX);
  private static final List<Long> WIDE = List.of(-1L, Long.MIN_VALUE, Long.MAX_VALUE);
  private static final List<Integer> INTS = List.of(0, 0, 0, 0, 1, 1, 2, 15, 63, Integer.MAX_VALUE);
  private static final List<String> TEXTS =
      List.of("", "", "a", "a", "a", "b", "/", "\0", "\uFFFF", "x".repeat(64), "€".repeat(85));

  private final RandomGenerator random;
  private final Map<Class<?>, Supplier<?>> makers = new HashMap<>();
  private final Map<Class<?>, UnaryOperator<Object>> menders = new HashMap<>();

  public EdgeValues(RandomGenerator random) {
    this.random = random;
    making(long.class, this::number);
    making(Long.class, this::number);
    making(
        OptionalLong.class,
        () -> random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(number()));
    making(int.class, () -> oneOf(INTS));
    making(Integer.class, () -> oneOf(INTS));
    making(boolean.class, random::nextBoolean);
    making(String.class, () -> oneOf(TEXTS));
    making(Hash.class, () -> new Hash(random.nextInt(2), 0, 0, 0));
    making(byte[].class, () -> new byte[oneOf(List.of(0, 1, 16, 32))]);
    making(Bytes.class, () -> Bytes.wrap(of(byte[].class)));
    making(BitSet.class, () -> BitSet.valueOf(new long[] {random.nextInt(16)}));
  }

  /** Says how to make a type that is no record, or whose sound values chance would not hit on. */
  public <T> void making(Class<T> type, Supplier<T> maker) {
    makers.put(type, maker);
  }

  /** Has each record of a type mended once it is varied, as by signing it again. */
  public <T> void mending(Class<T> type, UnaryOperator<T> mender) {
    menders.put(type, value -> mender.apply(type.cast(value)));
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public long number() {
    return oneOf(random.nextInt(40) == 0 ? WIDE : random.nextBoolean() ? SMALL : EDGES);
  }

  public <T> T of(Class<T> type) {
    return type.cast(make(type));
  }

  public <T> List<T> listOf(Class<T> type) {
    return Stream.generate(() -> of(type)).limit(random.nextInt(4)).toList();
  }

  /** The same record, but for one field at any depth. */
  public Object varied(Object sound) {
    return vary(sound, sound.getClass());
  }

  private Object vary(@Nullable Object sound, Type type) {
    if (sound instanceof Record record && record.getClass().getRecordComponents().length > 0) {
      RecordComponent[] fields = record.getClass().getRecordComponents();
      Object[] values = Arrays.stream(fields).map(field -> valueOf(field, record)).toArray();
      int place = random.nextInt(fields.length);
      values[place] = vary(values[place], fields[place].getGenericType());
      Object varied = construct(record.getClass(), values);
      return menders.getOrDefault(record.getClass(), UnaryOperator.identity()).apply(varied);
    }
    if (sound instanceof List<?> list && !list.isEmpty() && random.nextInt(4) > 0) {
      var all = new ArrayList<Object>(list);
      int place = random.nextInt(all.size());
      all.set(place, vary(all.get(place), itemOf(type)));
      return all;
    }
    if (sound instanceof Optional<?> optional && optional.isPresent() && random.nextBoolean()) {
      return Optional.of(vary(optional.get(), itemOf(type)));
    }
    return sound instanceof Long near && random.nextInt(4) == 0
        ? near + oneOf(List.of(-1, 1))
        : make(type);
  }

  private Object make(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      return Stream.generate(() -> make(itemOf(type))).limit(random.nextInt(4)).toList();
    }
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(Optional.class)) {
      return random.nextBoolean() ? Optional.empty() : Optional.of(make(itemOf(type)));
    }
    if (!(type instanceof Class<?> plain)) {
      throw new InvalidException("nothing makes a " + type);
    }
    Supplier<?> maker = makers.get(plain);
    if (maker != null) {
      return maker.get();
    } else if (plain.isEnum()) {
      return oneOf(List.of(plain.getEnumConstants()));
    } else if (plain.isSealed()) {
      return make(oneOf(List.of(plain.getPermittedSubclasses())));
    }
    InvalidException.require(plain.isRecord(), "nothing makes a " + type);
    return construct(
        plain,
        Arrays.stream(plain.getRecordComponents())
            .map(field -> make(field.getGenericType()))
            .toArray());
  }

  private static Type itemOf(Type type) {
    return ((ParameterizedType) type).getActualTypeArguments()[0];
  }

  private static @Nullable Object valueOf(RecordComponent field, Record record) {
    try {
      field.getAccessor().setAccessible(true);
      return field.getAccessor().invoke(record);
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError(field.toString(), impossible);
    }
  }

  private static Object construct(Class<?> record, Object[] values) {
    try {
      Constructor<?> whole =
          record.getDeclaredConstructor(
              Arrays.stream(record.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      whole.setAccessible(true);
      return whole.newInstance(values);
    } catch (InvocationTargetException refused) {
      throw new InvalidException(String.valueOf(refused.getCause()));
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError(record.toString(), impossible);
    }
  }
}
