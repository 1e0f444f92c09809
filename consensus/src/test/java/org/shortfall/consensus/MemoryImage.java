package org.shortfall.consensus;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every field that a node can reach, its disk's included, so that the node can be put back as it was. */
final class MemoryImage {
    private interface Step {
        void run() throws IllegalAccessException;
    }

    private final SimNode node;
    private final Timeline time;
    private final long takenAtNs;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Step> steps = new ArrayList<>();

    /** @param outside what the node refers to, and is no part of its machine */
    MemoryImage(SimNode node, Timeline time, Object... outside) {
        this.node = node;
        this.time = time;
        takenAtNs = time.nowNs();
        seen.add(time);
        seen.addAll(List.of(outside));
        record(node);
    }

    SimNode restore() {
        return restore(false);
    }

    SimNode restore(boolean withItsClock) {
        steps.forEach(MemoryImage::take);
        node.putClockBack(withItsClock ? time.nowNs() - takenAtNs : 0);
        node.onRestored();
        return node;
    }

    @SuppressWarnings("unchecked")
    private void record(Object value) {
        if (value == null || value instanceof Enum || !seen.add(value)) {
            return;
        } else if (value instanceof Collection<?> items) {
            recordItems((Collection<Object>) items);
        } else if (value instanceof Map<?, ?> map) {
            recordMap((Map<Object, Object>) map);
        } else if (value instanceof BitSet bits) {
            BitSet before = (BitSet) bits.clone();
            steps.add(bits::clear);
            steps.add(() -> bits.or(before));
        } else if (value.getClass().isArray()) {
            recordArray(value);
        } else if (value.getClass().getPackageName().equals(getClass().getPackageName())) {
            for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    take(() -> recordField(value, field));
                }
            }
        }
    }

    private void recordField(Object owner, Field field) throws IllegalAccessException {
        if (!Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            Object before = field.get(owner);
            record(before);
            if (!Modifier.isFinal(field.getModifiers())) {
                steps.add(() -> field.set(owner, before));
            }
        }
    }

    private void recordItems(Collection<Object> items) {
        List<Object> before = new ArrayList<>(items);
        before.forEach(this::record);
        steps.add(() -> {
            if (!before.equals(new ArrayList<>(items))) {
                items.clear();
                items.addAll(before);
            }
        });
    }

    private void recordMap(Map<Object, Object> map) {
        Map<Object, Object> before = new LinkedHashMap<>(map);
        before.values().forEach(this::record);
        steps.add(() -> {
            if (!before.equals(map)) {
                map.clear();
                map.putAll(before);
            }
        });
    }

    private void recordArray(Object array) {
        int length = Array.getLength(array);
        Object before = Array.newInstance(array.getClass().getComponentType(), length);
        System.arraycopy(array, 0, before, 0, length);
        steps.add(() -> System.arraycopy(before, 0, array, 0, length));
        if (array instanceof Object[] items) {
            for (Object item : items) {
                record(item);
            }
        }
    }

    private static void take(Step step) {
        try {
            step.run();
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
