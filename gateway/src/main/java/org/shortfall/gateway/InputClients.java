package org.shortfall.gateway;

import java.util.List;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Input;

/** The clients for one role's inputs. A client's inputs keep their order, so a short call would wait for the whole of a long one that shared its client. */
record InputClients(ShortfallClient forShortCalls, ShortfallClient forLongCalls) implements AutoCloseable {
    /** A client has at least this many on their way at once. */
    private static final int MOST_ROWS_IN_SHORT_CALL = 8192;

    /** A long call has a thread of its own, so it may wait for room in its client. A short one may be on a connection's. */
    static InputClients open(ClientOptions options) {
        List<ShortfallClient> both = ShortfallClient.openGroup(List.of(options.failingWhenFull(), options));
        return new InputClients(both.getFirst(), both.getLast());
    }

    ShortfallClient forCall(List<Input> inputs) {
        return inputs.size() > MOST_ROWS_IN_SHORT_CALL ? forLongCalls : forShortCalls;
    }

    @Override
    public void close() {
        forShortCalls.close();
        forLongCalls.close();
    }
}
