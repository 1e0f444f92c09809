package org.shortfall.harness.gateways;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.Token;

/** An interface that saves executions but gives no answers. It sends each again until it is saved. Any thread may use it. */
public interface FillGateway extends AutoCloseable {
    /** Waits while too many are unsaved. The receipt is told on one of the gateway's threads. */
    void send(List<Execution> fills, Receipt receipt);

    /** Waits until all are saved. */
    @Override
    void close();

    interface Receipt {
        /**
         * The cluster has judged all of the fills.
         *
         * @param token covers them, if the interface gives one
         */
        void onSaved(int duplicates, @Nullable Token token);
    }
}
