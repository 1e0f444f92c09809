package org.shortfall.margin.nets;

import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** Which classes an account with a schedule holds in each group, by their {@link NetKey}s. */
final class ScheduledClasses {
    static final long NO_GROUP = 0;

    private static final long NOT_HELD = -1;

    /** A class that is in no group is here too, because a change of terms can put it in one. */
    private final Long2LongHashMap groupByClass = new Long2LongHashMap(NOT_HELD);

    private final Long2ObjectHashMap<LongHashSet> classesByGroup = new Long2ObjectHashMap<>();

    /** By group, the classes with a stock whose loan value the schedule removes. */
    private final Long2ObjectHashMap<LongHashSet> losingByGroup = new Long2ObjectHashMap<>();

    long groupOf(long riskClass) {
        long group = groupByClass.get(riskClass);
        return group == NOT_HELD ? NO_GROUP : group;
    }

    void put(long riskClass, long group, boolean losesLoanValue) {
        if (groupByClass.get(riskClass) != group) {
            remove(riskClass);
            groupByClass.put(riskClass, group);
            set(classesByGroup, group, riskClass, true);
        }
        set(losingByGroup, group, riskClass, losesLoanValue);
    }

    void remove(long riskClass) {
        long group = groupByClass.remove(riskClass);
        set(classesByGroup, group, riskClass, false);
        set(losingByGroup, group, riskClass, false);
    }

    private static void set(Long2ObjectHashMap<LongHashSet> byGroup, long group, long riskClass, boolean isMember) {
        if (isMember && group != NO_GROUP) {
            byGroup.computeIfAbsent(group, (long _) -> new LongHashSet()).add(riskClass);
            return;
        }
        LongHashSet classes = byGroup.get(group);
        if (classes != null && classes.remove(riskClass) && classes.isEmpty()) {
            byGroup.remove(group);
        }
    }

    boolean losesLoanValue(long group) {
        return losingByGroup.containsKey(group);
    }

    void forEachIn(long group, LongConsumer visitor) {
        Objects.requireNonNull(classesByGroup.get(group)).forEachLong(visitor);
    }

    void forEach(LongConsumer visitor) {
        groupByClass.forEachLong((riskClass, _) -> visitor.accept(riskClass));
    }
}
