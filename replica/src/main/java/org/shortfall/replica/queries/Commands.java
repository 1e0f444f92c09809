package org.shortfall.replica.queries;

import org.shortfall.consensus.Sequencer;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Environment;
import org.shortfall.replica.files.Restorations;

/** An operator's commands. Confined to the sequencer's thread. */
public record Commands(Sequencer sequencer, StatusReport report, Environment environment, Restorations restorations) {
    void attest(Query.Attest attest, Reply<Object> reply) {
        if (attest.operator().isBlank() || attest.reason().isBlank()) {
            reply.fail(Failure.invalid("an override needs the operator's name and a reason"));
        } else if (!sequencer.canBeAttested()) {
            reply.fail(Failure.invalid("this node is verified and waits for no partner, so it needs no override"));
        } else {
            environment.audit(attest.operator()
                    + " attests that this node's disk is current, and that any partner that it can't hear has stopped, at term "
                    + sequencer.term() + " and entry " + sequencer.lastIndex() + ": " + attest.reason());
            if (sequencer.isDamaged()) {
                restorations.begin();
            }
            sequencer.attest();
            report.status(reply::succeed);
        }
    }
}
