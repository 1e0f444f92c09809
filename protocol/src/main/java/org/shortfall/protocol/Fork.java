package org.shortfall.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Limits;
import org.shortfall.model.Slots;

/**
 * The cluster's next slot table takes effect in one shard. That shard's children start from its state just after this.
 *
 * @param version the table's. A shard passes over any that is not after its own
 * @param parent the shard that journals it. A child's own, in its parent's journal, says that the child begins
 * @param children the new shards that take some of the parent's slots
 * @param owners the shard of each slot
 */
public record Fork(int version, int parent, List<Integer> children, List<Integer> owners) implements Body {
    public Fork {
        children = List.copyOf(children);
        owners = List.copyOf(owners);
        Limits.whole("the number of slots", owners.size(), Slots.COUNT, Slots.COUNT);
    }

    public int shardOf(String account) {
        return owners.get(Slots.of(account));
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(FORK).varint(version).varint(parent).varint(children.size());
        children.forEach(out::varint);
        owners.forEach(out::varint);
    }

    static Fork read(ByteReader in) {
        return new Fork(
                (int) in.varint(),
                (int) in.varint(),
                shards(in, in.count("the number of children", Slots.COUNT)),
                shards(in, Slots.COUNT));
    }

    private static List<Integer> shards(ByteReader in, int count) {
        return Stream.generate(() -> (int) in.varint()).limit(count).toList();
    }
}
