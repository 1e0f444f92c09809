package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.FillTrace;

/** A drop copy's latest reports at one shard, oldest first. */
public record FillTraceList(List<FillTrace> traces) {}
