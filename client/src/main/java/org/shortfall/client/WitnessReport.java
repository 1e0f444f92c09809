package org.shortfall.client;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.protocol.service.NodeStatus;

/** A witness's state, as the nodes of its shard report it. A witness has no port for clients. */
public record WitnessReport(WitnessConfig witness, State state) {
    /** A witness that runs greets each node at least twice in this time. */
    private static final long SILENT_MS = 1000;

    public enum State {
        /** It is verified, and its disk works and has room. */
        VOTING,
        /** It runs, but is catching up, or its disk is full or has stalled. */
        NOT_VOTING,
        /** No node hears it. */
        DOWN,
        /** No node of its shard has answered. */
        UNKNOWN
    }

    /** One for each witness, from the result of {@link ShortfallClient#status}. */
    public static List<WitnessReport> from(ClusterConfig cluster, List<NodeReport> reports) {
        return cluster.witnesses().stream()
                .map(witness -> new WitnessReport(witness, stateOf(witness, reports)))
                .toList();
    }

    public boolean isVoting() {
        return state == State.VOTING;
    }

    private static State stateOf(WitnessConfig witness, List<NodeReport> reports) {
        List<NodeStatus.Peer> views = reports.stream()
                .flatMap(report -> Stream.ofNullable(report.status()))
                .flatMap(status -> status.peers().stream())
                .filter(peer -> peer.name().equals(witness.name()))
                .toList();
        if (views.stream().anyMatch(NodeStatus.Peer::witnessCounts)) {
            return State.VOTING;
        } else if (views.stream().anyMatch(peer -> peer.silentMs() >= 0 && peer.silentMs() < SILENT_MS)) {
            return State.NOT_VOTING;
        }
        return views.isEmpty() ? State.UNKNOWN : State.DOWN;
    }
}
