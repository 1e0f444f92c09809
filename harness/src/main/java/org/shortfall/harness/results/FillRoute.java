package org.shortfall.harness.results;

/** How a run's fills are identified, by which interface they come, and how their answers come back. */
public enum FillRoute {
    NUMBERED("Fills are numbered, and come by the Java client."),
    TEXT("Fills have text ids, and come by the Java client."),
    HTTP("Fills have text ids. They and the ticks come by HTTP."),
    FIX("Fills have text ids, and come by six FIX sessions."),
    REALISTIC_FIX("Fills come by six FIX sessions, with order acknowledgements, TradeIDs and commissions."),
    PUSHED_HTTP(HTTP),
    PUSHED_FIX(FIX),
    PUSHED_REALISTIC_FIX(REALISTIC_FIX);

    private final FillRoute ofFills;
    private final String description;

    FillRoute(String description) {
        this.ofFills = this;
        this.description = description;
    }

    FillRoute(FillRoute polled) {
        this.ofFills = polled;
        this.description = polled.description;
    }

    public boolean isHttp() {
        return ofFills == HTTP;
    }

    public boolean isFix() {
        return ofFills == FIX || isRealistic();
    }

    public boolean isRealistic() {
        return ofFills == REALISTIC_FIX;
    }

    /** Whether answers come by a subscription. */
    public boolean isPushed() {
        return ofFills != this;
    }

    /** What a fill is charged. Only the last digit of its number counts. */
    public long commissionCents(long sequence) {
        return isRealistic() && sequence % 10 < 3 ? sequence % 10 + 1 : 0;
    }

    public String description() {
        if (isPushed()) {
            return description + " Answers come by a subscription.";
        }
        return isHttp() || isFix() ? description + " Each answer is read once its fill is saved." : description;
    }
}
