package org.shortfall.harness.history.clients;

import java.util.List;
import java.util.Optional;
import org.shortfall.client.Ack;
import org.shortfall.client.Seen;
import org.shortfall.model.Answer;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;

/** A way into the cluster. Each call returns empty if it was refused or its outcome is unknown. */
interface Door {
    /** What a read asks for. */
    enum Order {
        AFTER_TOKEN,
        NO_TOKEN,
        STALE_OK
    }

    /** Empty if its calls may be served by any site. */
    Optional<String> site();

    /** Each acknowledgement's token covers {@code after}. */
    Optional<List<Ack>> submit(List<Trade> fills, Token after);

    Optional<Seen<Answer>> read(String account, Order order, Token after);

    /** When the age in an answer must have been true, if the call began at {@code startNs} and has just ended. */
    long freshAtNs(long startNs);

    /** Says whether the message was accepted. */
    boolean publish(String feed, long sequence, boolean image, long watermarkNs, List<Tick> ticks);
}
