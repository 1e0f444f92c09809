package org.shortfall.model;

import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a later version {@linkplain Added added} to an input out of the journal during a rolling upgrade, because
 * a replica that still runs the earlier release would stop at an entry that it can't read.
 */
public final class VersionedInputs {
    private VersionedInputs() {}

    /** The first version whose journals may hold this input as it is. */
    public static Version neededBy(Input input) {
        if (input instanceof Dividend dividend && dividend.paysOverADayEarly()) {
            return RuleChange.DIVIDENDS_PAID_EARLY.since();
        }
        return latest(Stream.of(InputKind.of(input).since(), neededByValue(input)));
    }

    /** The same input without the {@linkplain Added#dispensable dispensable} components that this version lacks. */
    public static Input asIn(Version version, Input input) {
        // A negative time is the product's own mark on an undated input, and not one that the sender stated.
        Input unmarked = input instanceof Stated<?> row
                        && row.statedAtNs() < 0
                        && !version.has(RuleChange.LATEST_STATEMENT_STANDS)
                ? row.statedAt(Stated.UNDATED)
                : input;
        return (Input) stripped(version, (Record) unmarked);
    }

    private static Version neededByValue(@Nullable Object value) {
        return switch (value) {
            case Record record ->
                latest(Arrays.stream(record.getClass().getRecordComponents())
                        .filter(component -> !Objects.equals(read(component, record), absent(component)))
                        .flatMap(component -> Stream.of(
                                since(component.getAccessor().getAnnotation(Added.class)),
                                neededByValue(read(component, record)))));
            case Collection<?> values -> latest(values.stream().map(VersionedInputs::neededByValue));
            case Enum<?> constant ->
                latest(Arrays.stream(constant.getDeclaringClass().getFields())
                        .filter(field -> field.getName().equals(constant.name()))
                        .map(field -> since(field.getAnnotation(Added.class))));
            case null, default -> Version.V1;
        };
    }

    private static Record stripped(Version version, Record record) {
        if (version.has(neededByValue(record))) {
            return record;
        }
        RecordComponent[] components = record.getClass().getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < components.length; i++) {
            Added added = components[i].getAccessor().getAnnotation(Added.class);
            Object value = read(components[i], record);
            if (added != null && added.dispensable() && !version.has(added.since())) {
                values[i] = absent(components[i]);
            } else {
                values[i] = value instanceof Record nested ? stripped(version, nested) : value;
            }
        }
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            return record.getClass().getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static @Nullable Object read(RecordComponent component, Record record) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Zero, false or null, by the component's type. */
    private static @Nullable Object absent(RecordComponent component) {
        return Array.get(Array.newInstance(component.getType(), 1), 0);
    }

    private static Version since(@Nullable Added added) {
        return added == null ? Version.V1 : added.since();
    }

    private static Version latest(Stream<Version> versions) {
        return versions.max(Comparator.naturalOrder()).orElse(Version.V1);
    }
}
