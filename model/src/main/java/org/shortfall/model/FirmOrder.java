package org.shortfall.model;

import java.util.Optional;

/** Which inputs the cluster carries from shard to shard, and where they enter. */
public final class FirmOrder {
    /** This shard's journal is the order of firm-wide inputs, and decides their outcomes. */
    public static final int DECIDING_SHARD = 1;

    private FirmOrder() {}

    /**
     * A settled range only saves memory, so a shard that misses one loses nothing. A session's report must be new when
     * it arrives, so it waits in no outbox. Each shard has its sessions declared by its own nodes.
     */
    public static boolean isCarried(Input input) {
        return input instanceof Input.ForEveryShard
                && !(input instanceof SettledRange
                        || input instanceof SessionDeclarations
                        || input instanceof SessionReport
                        || input instanceof SessionProgress);
    }

    /** The instrument whose holders' answers a firm-wide input may change. */
    public static Optional<String> instrumentOf(Input input) {
        return switch (input) {
            case Split split -> Optional.of(split.instrument());
            case OptionAdjustment adjustment -> Optional.of(adjustment.instrument());
            case Expiry expiry -> Optional.of(expiry.instrument());
            case PriceConfirmation confirmation -> Optional.of(confirmation.instrument());
            case Dividend dividend -> Optional.of(dividend.instrument());
            case DisputedAction dispute -> Optional.of(dispute.instrument());
            case TermsDoubt doubt -> Optional.of(doubt.instrument());
            case Alias alias -> Optional.of(alias.instrument());
            case Tick tick -> Optional.of(tick.instrument());
            default -> Optional.ofNullable(Subject.of(input)).map(Subject::name);
        };
    }

    /** A revocation is final in any order and must not wait for a shard that is down, so any shard may take it. */
    public static boolean isOrdered(Input input) {
        return isCarried(input) && !(input instanceof RevokeToken);
    }

    /** A gap only flags, so holding it back while one shard is down would leave the others' answers wrong with no flag. */
    public static boolean needsNotice(Input input) {
        return isOrdered(input) && !(input instanceof SourceGap);
    }

    /** Whether a firm-wide input may change the requirement of any account, whatever that holds. */
    public static boolean changesMarginRules(Input input) {
        return input instanceof Schedule || (input instanceof SpanPart part && part.isLast());
    }
}
