package org.shortfall.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.shortfall.model.Input;
import org.shortfall.model.Stated;
import org.shortfall.model.Subject;
import org.shortfall.protocol.StampRequest;

/**
 * Two senders that set one subject at once may reach the journal against the order of their stamps. The loser's caller
 * is still waiting, so its input goes again under a new stamp, and neither change is lost.
 */
final class Races {
    /** This client's latest input for each subject, while it is in flight. An earlier one must not go again. */
    private final Map<Subject, Handler<Ack>> latest = new HashMap<>();

    /** Stands between an input and its handler. {@code again} sends an input anew in a call of its own, given its index. */
    Handler<Ack> watch(
            Subject subject, Input input, Sending sending, Handler<Ack> handler, ObjIntConsumer<Input> again) {
        Handler<Ack> watcher = new Handler<>() {
            @Override
            public void onResult(int index, Ack ack) {
                boolean isLatest = latest.remove(subject, this);
                if (!ack.reason().equals(StampRequest.OVERTAKEN)) {
                    handler.onResult(index, ack);
                } else if (isLatest && !sending.isHeldUp(System.nanoTime())) {
                    // A node would take an undated row of a longer call for an edit, now that it comes alone.
                    again.accept(
                            sending.inputs == 1
                                    ? input
                                    : Stated.asRows(List.of(input)).getFirst(),
                            index);
                } else {
                    handler.onFailure(
                            index,
                            ShortfallException.unavailable(
                                    "this change of " + subject.name()
                                            + " was held up, and another that may be later stands: send it again only if it is still wanted"));
                }
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                latest.remove(subject, this);
                handler.onFailure(index, failure);
            }
        };
        latest.put(subject, watcher);
        return watcher;
    }
}
