package org.shortfall.harness.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.shortfall.client.Ack;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.gateways.FillGateway;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.TrafficShape.Resend;
import org.shortfall.model.Trade;

/** Sends sources' history again, as after a lost session. It wants no answers, and gives up at the end of the run. */
final class Resender extends Actor implements Handler<Ack> {
    private static final int MOST_AT_ONCE = 512;
    private static final long PACE_NS = Math.max(Stage.PACE_NS, 1_000_000);

    private final Interfaces interfaces;
    private final List<Resend> resends;
    private final Semaphore replies = new Semaphore(0);

    Resender(Stage stage, Interfaces interfaces, List<Resend> resends) {
        super(stage);
        this.interfaces = interfaces;
        this.resends = resends;
    }

    @Override
    void work() {
        try (ShortfallClient client = stage.openClient()) {
            for (Resend resend : resends) {
                replies.acquireUninterruptibly(send(client, resend));
            }
        }
    }

    /** Returns how many fills it sent. */
    private int send(ShortfallClient client, Resend resend) {
        long startNs = resend.atS() * Schedule.NS_PER_S;
        long fromNs = resend.fromS() * Schedule.NS_PER_S;
        FillMaker maker = new FillMaker(stage, resend.source());
        FillStream fills = stage.workload().fills(stage.schedule(), resend.source());
        boolean more = fills.nextFrom(fromNs);
        stage.clock().sleepUntil(startNs);
        int sent = 0;
        for (long nowNs = stage.clock().nowNs();
                more && fills.timeNs() < startNs && nowNs < stage.schedule().endNs();
                nowNs = stage.clock().nowNs()) {
            long dueNs = Math.min(startNs, fromNs + (long) ((nowNs - startNs) * resend.speed()));
            List<Trade> batch = new ArrayList<>();
            for (; more && fills.timeNs() < dueNs && batch.size() < MOST_AT_ONCE; more = fills.next()) {
                batch.add(maker.make(fills));
            }
            submit(client, resend.source(), batch);
            sent += batch.size();
            if (batch.size() < MOST_AT_ONCE) {
                stage.clock().sleepUntil(nowNs + PACE_NS);
            }
        }
        return sent;
    }

    private void submit(ShortfallClient client, Source source, List<Trade> fills) {
        FillGateway gateway = interfaces.gatewayFor(source).orElse(null);
        if (gateway == null) {
            client.submitAll(fills, false, this);
        } else if (!fills.isEmpty()) {
            gateway.send(GatewayFills.executions(fills), (duplicates, _) -> onSaved(fills.size(), duplicates));
        }
    }

    private synchronized void onSaved(int fills, int duplicates) {
        meter.timeline().count(Count.DUPLICATES, stage.clock().nowNs(), duplicates);
        replies.release(fills);
    }

    @Override
    public void onResult(int index, Ack ack) {
        check.acknowledged(ack, stage.clock().nowNs());
        replies.release();
    }

    @Override
    public void onFailure(int index, ShortfallException failure) {
        check.failed(failure);
        replies.release();
    }
}
