package org.shortfall.harness.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.gateways.FillGateway;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.Source;
import org.shortfall.model.Trade;

/**
 * Sends some venues' fills and reads through a client, open loop: each when it falls due, whatever has been answered.
 * When the client pushes back the desk falls behind, and the waits still run from the schedule.
 */
final class Desk extends Actor {
    /** With this many waits left open by stale answers, nothing new is sent. That bounds the memory. */
    private static final int MAX_QUEUED_REREADS = 500_000;

    private static final int FEWEST_REREADS = 64;
    private static final int MOST_REREADS = 16_384;
    private static final long REREAD_PAUSE_NS = Math.max(Stage.PACE_NS, 2_000_000);

    /** A request to a gateway costs as much as dozens of fills, so a sender gathers them for this long. */
    private static final long GATEWAY_PACE_NS = Math.max(Stage.PACE_NS, 1_000_000);

    private final ShortfallClient client;
    private final List<Venue> venues;
    private final AnswerJudge judge;
    private final @Nullable GatewayFills gateway;
    private final long paceNs;
    private RereadRound round = new RereadRound(0);
    private long nextRereadNs;
    private long begunWaits;
    private int lastFills;
    private int lastReads;

    /** With a gateway, all of the sources go by that of the first. */
    Desk(Stage stage, ShortfallClient client, Interfaces interfaces, List<Source> sources) {
        super(stage);
        this.client = client;
        venues = sources.stream().map(source -> new Venue(stage, source)).toList();
        judge = new AnswerJudge(stage);
        FillGateway via = interfaces.gatewayFor(sources.getFirst()).orElse(null);
        gateway = via == null ? null : new GatewayFills(stage, via, client, judge, interfaces.pushed());
        paceNs = via == null ? Stage.PACE_NS : GATEWAY_PACE_NS;
    }

    @Override
    List<Meter> meters() {
        return gateway == null ? List.of(judge.meter(), meter) : List.of(judge.meter(), meter, gateway.meter());
    }

    /** Completes once the gateway has saved a fill, or at once if there is no gateway. */
    CompletableFuture<?> gatewayInUse() {
        return gateway == null ? CompletableFuture.completedFuture(true) : gateway.anySaved();
    }

    @Override
    void work() {

        while (!judge.hasFailed() && (nextDueNs() != Long.MAX_VALUE || judge.endedWaits() < begunWaits)) {
            long nowNs = stage.clock().nowNs();
            boolean hasRoom = judge.queuedRereads() < MAX_QUEUED_REREADS;
            if (hasRoom) {
                sendFills(nowNs);
                sendReads(nowNs);
            }
            reread(nowNs);
            if (!hasRoom || nextDueNs() > nowNs) {
                long wakeNs = Math.clamp(nextDueNs(), nowNs + paceNs, nowNs + REREAD_PAUSE_NS);
                makeAheadUntil(wakeNs);
                stage.clock().sleepUntil(wakeNs);
            }
        }
        if (gateway != null) {
            gateway.close();
        }
    }

    private void makeAheadUntil(long wakeNs) {
        boolean madeAny = true;
        for (long nowNs = stage.clock().nowNs();
                madeAny && nowNs < wakeNs;
                nowNs = stage.clock().nowNs()) {
            madeAny = false;
            for (Venue venue : venues) {
                madeAny |= venue.makeAhead(nowNs);
            }
        }
    }

    private long nextDueNs() {
        long dueNs = Long.MAX_VALUE;
        for (Venue venue : venues) {
            dueNs = Math.min(dueNs, venue.nextDueNs());
        }
        return dueNs;
    }

    private void sendFills(long nowNs) {
        Batch batch = new Batch(lastFills);
        List<Trade> fills = new ArrayList<>(lastFills);
        venues.forEach(venue -> venue.takeFills(nowNs, batch, fills));
        lastFills = batch.size();
        if (batch.size() > 0) {
            begunWaits += batch.size();
            long sentNs = stage.clock().nowNs();
            for (int index = 0; index < batch.size(); index++) {
                meter.time(Measure.SEND_DELAY, batch.scheduledNs(index), sentNs);
            }
            if (gateway == null) {
                client.submitAll(fills, true, judge.forFills(batch));
            } else {
                gateway.send(batch, fills);
            }
        }
    }

    private void sendReads(long nowNs) {
        Batch batch = new Batch(lastReads);
        venues.forEach(venue -> venue.takeReads(nowNs, batch));
        lastReads = batch.size();
        if (batch.size() > 0) {
            begunWaits += batch.size();
            client.readAll(batch.names(stage.workload().accounts()), judge.forReads(batch));
        }
    }

    /** One round at a time, and a small one until answers are fresh again, so that a stale spell brings no storm. */
    private void reread(long nowNs) {
        if (judge.queuedRereads() == 0 || !round.isOver() || nowNs < nextRereadNs) {
            return;
        }
        Batch batch = judge.takeRereads(Math.clamp(8L * round.fresh(), FEWEST_REREADS, MOST_REREADS));
        round = new RereadRound(batch.size());
        nextRereadNs = nowNs + REREAD_PAUSE_NS;
        client.readAll(batch.names(stage.workload().accounts()), judge.forRereads(batch, round));
    }
}
