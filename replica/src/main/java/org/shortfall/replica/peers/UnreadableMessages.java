package org.shortfall.replica.peers;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.shortfall.replica.Environment;
import org.shortfall.replica.queries.StatusReport;

/** Counts the messages from peers that can't be read. Each is dropped like a lost one, which every topic copes with. */
public final class UnreadableMessages {
    private static final long LOG_EVERY_NS = TimeUnit.MINUTES.toNanos(1);

    private final List<String> members;
    private final StatusReport report;
    private final Environment environment;
    private long loggedAtNs;

    public UnreadableMessages(List<String> members, StatusReport report, Environment environment, long nowNs) {
        this.members = members;
        this.report = report;
        this.environment = environment;
        loggedAtNs = nowNs - LOG_EVERY_NS;
        report.add("unreadable_peer_messages", 0);
    }

    public void note(int member, IllegalArgumentException problem, long nowNs) {
        report.count("unreadable_peer_messages");
        if (nowNs - loggedAtNs >= LOG_EVERY_NS) {
            loggedAtNs = nowNs;
            environment.log("dropped a message from " + members.get(member) + ": " + problem.getMessage());
        }
    }
}
