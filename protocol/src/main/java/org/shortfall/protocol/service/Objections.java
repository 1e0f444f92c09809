package org.shortfall.protocol.service;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;

/**
 * Why a shard could not take some firm-wide inputs, by their index. It is empty if it can take them all.
 *
 * @param state only if one of them ends a recovery
 */
public record Objections(
        Map<Integer, String> reasons, @Added @Nullable FirmState state) {
    public Objections(Map<Integer, String> reasons) {
        this(reasons, null);
    }
}
