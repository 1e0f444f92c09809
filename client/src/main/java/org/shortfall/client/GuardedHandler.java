package org.shortfall.client;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one caller's faulty handler from harming another's. */
record GuardedHandler<T>(Handler<T> handler) implements Handler<T> {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedHandler.class);

    @Override
    public void onResult(int index, T result) {
        try {
            handler.onResult(index, result);
        } catch (RuntimeException e) {
            LOG.error("A handler threw on a result", e);
        }
    }

    @Override
    public void onFailure(int index, ShortfallException failure) {
        try {
            handler.onFailure(index, failure);
        } catch (RuntimeException e) {
            LOG.error("A handler threw on a failure", e);
        }
    }
}
