package org.shortfall.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Limits;
import org.shortfall.model.Slots;

/** The names of undefined accounts that have inputs waiting in a shard. It replaces that shard's last list. */
public record WaitingAccounts(int shard, List<String> names) implements Body {
    public static final int MOST_NAMES = 4096;

    public WaitingAccounts {
        Limits.whole("the shard", shard, 1, Slots.COUNT);
        names = List.copyOf(names);
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(WAITING_ACCOUNTS).varint(shard).varint(names.size());
        names.forEach(out::string);
    }

    static WaitingAccounts read(ByteReader in) {
        int shard = in.count("the shard", Slots.COUNT);
        return new WaitingAccounts(
                shard,
                Stream.generate(in::string)
                        .limit(in.count("the number of names", MOST_NAMES))
                        .toList());
    }
}
