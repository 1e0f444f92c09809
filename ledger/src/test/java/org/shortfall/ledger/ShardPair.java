package org.shortfall.ledger;

import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;

import java.util.List;
import java.util.function.Supplier;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Delivered;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** The deciding shard and another, alike: A holds the stock X, and O its call C. Times are in seconds. */
final class ShardPair {
    final Desk first;
    final Desk second;
    private long requests;

    ShardPair() {
        this(Version.CURRENT);
    }

    ShardPair(Version version) {
        this(() -> shard(version));
    }

    ShardPair(Supplier<Desk> shard) {
        first = shard.get();
        second = shard.get();
    }

    private static Desk shard(Version version) {
        return new Desk(
                version,
                stock("X", 100),
                call("C", "90", "12"),
                new Tick("X", price("100"), SECOND),
                new Tick("C", price("12"), SECOND),
                account("A", 0),
                account("O", 0),
                new OpeningPosition("A", "", "X", 3000),
                new OpeningPosition("O", "", "C", 100));
    }

    Applied decide(long timeS, Input... inputs) {
        return first.rig.apply(
                new Timed(timeS * SECOND, new Records(++requests, Records.UNSTAMPED, true, List.of(inputs))));
    }

    void carry() {
        first.rig.ledger.propagation().toSend(0).forEach(second.rig::apply);
        lose();
    }

    /** The second shard will never get what it has not had yet. */
    void lose() {
        first.rig.apply(new Delivered(first.rig.ledger.propagation().accepted()));
    }
}
