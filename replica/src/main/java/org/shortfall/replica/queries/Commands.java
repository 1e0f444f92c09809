package org.shortfall.replica.queries;

import java.util.concurrent.TimeUnit;
import org.shortfall.consensus.Sequencer;
import org.shortfall.model.Clock;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Environment;

/** An operator's commands. Confined to the sequencer's thread. */
public record Commands(Sequencer sequencer, StatusReport report, Environment environment, Clock clock) {
    void attest(Query.Attest attest, Reply<Object> reply) {
        if (attest.operator().isBlank() || attest.reason().isBlank()) {
            reply.fail(Failure.invalid("an override needs the operator's name and a reason"));
        } else if (!sequencer.canBeAttested()) {
            reply.fail(Failure.invalid("this node is verified and waits for no partner, so it needs no override"));
        } else {
            environment.audit(attest.operator()
                    + " attests that this node's disk is current, and that any partner that it can't hear has stopped, at term "
                    + sequencer.term() + " and entry " + sequencer.lastIndex() + ": " + attest.reason());
            sequencer.attest(TimeUnit.NANOSECONDS.toSeconds(clock.wallNs()));
            report.status(reply::succeed);
        }
    }
}
