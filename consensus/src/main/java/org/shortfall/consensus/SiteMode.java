package org.shortfall.consensus;

import java.util.Locale;

/**
 * Which sites count towards a quorum of nine voters. An entry of the log sets it, and it takes effect when that entry is appended.
 *
 * @param leftOutSite meaningless while the stage is open
 * @param term of the entry that set it, or 0
 * @param index of that entry, or 0
 */
public record SiteMode(Stage stage, int leftOutSite, long term, long index) {
    public static final SiteMode INITIAL = new SiteMode(Stage.OPEN, 0, 0, 0);

    /** A leader moves one stage at a time, in either direction. */
    public enum Stage {
        OPEN,
        /** A quorum is five of the six voters at two sites. */
        RESTRICTED,
        /** The same, and any two verified voters of the six can vouch for the others. */
        PAIRED
    }

    /** A form that can be part of a file's name. It is empty for {@link #INITIAL}. */
    public String label() {
        return equals(INITIAL)
                ? ""
                : stage.name().toLowerCase(Locale.ROOT) + "_" + leftOutSite + "_" + term + "_" + index;
    }

    public static SiteMode ofLabel(String label) {
        String[] parts = label.split("_", -1);
        return label.isEmpty()
                ? INITIAL
                : new SiteMode(
                        Stage.valueOf(parts[0].toUpperCase(Locale.ROOT)),
                        Integer.parseInt(parts[1]),
                        Long.parseLong(parts[2]),
                        Long.parseLong(parts[3]));
    }

    boolean counts(int voter) {
        return stage == Stage.OPEN || Quorum.siteOf(voter) != leftOutSite;
    }

    WireWriter writeTo(WireWriter out) {
        return out.choice(stage).numbers(leftOutSite, term, index);
    }

    static SiteMode read(WireReader in) {
        return new SiteMode(in.choice(Stage.values()), in.numberBelow(Quorum.SITES), in.number(), in.number());
    }
}
