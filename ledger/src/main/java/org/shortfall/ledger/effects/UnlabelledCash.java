package org.shortfall.ledger.effects;

/**
 * A cash movement that stated no purpose.
 *
 * @param name its identity in words
 * @param position that of the movement, or zero if this stands for several, of which it has the latest time
 */
public record UnlabelledCash(String name, int currency, long timeNs, long position) {
    public static UnlabelledCash several(int currency, long latestNs) {
        return new UnlabelledCash("several cash movements", currency, latestNs, 0);
    }

    public boolean isNamed() {
        return position != 0;
    }

    public UnlabelledCash unnamed() {
        return several(currency, timeNs);
    }
}
