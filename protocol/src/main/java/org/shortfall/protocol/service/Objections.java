package org.shortfall.protocol.service;

import java.util.Map;

/** Why a shard could not take some firm-wide inputs, by their index. It is empty if it can take them all. */
public record Objections(Map<Integer, String> reasons) {}
