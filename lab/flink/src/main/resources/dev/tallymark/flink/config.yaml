jobmanager.rpc.port: %d
rest.port: %d
taskmanager.numberOfTaskSlots: %d
execution.checkpointing.dir: %s
heartbeat.timeout: %d ms

jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1

# Flink's start scripts would work these out.
taskmanager.cpu.cores: 4
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.task.heap.size: 20352m
taskmanager.memory.task.off-heap.size: 128m
taskmanager.memory.network.min: 512m
taskmanager.memory.network.max: 512m
taskmanager.memory.managed.size: 0m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 256m
taskmanager.memory.jvm-overhead.max: 256m

pipeline.object-reuse: true
# Fails the job, rather than falling back to Kryo.
pipeline.generic-types: false
# Watermarks are sent with each close, not by a timer.
pipeline.auto-watermark-interval: 0 ms
state.backend.type: hashmap
execution.checkpointing.snapshot-compression: true
# The sink is at least once, but the counts must be exact.
execution.checkpointing.mode: EXACTLY_ONCE

# A killed TaskManager is given up at the first heartbeat that cannot be sent.
heartbeat.interval: 200 ms
heartbeat.rpc-failure-threshold: 1
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 1000
restart-strategy.fixed-delay.delay: 50 ms
slotmanager.requirement-check.delay: 0 ms
cluster.registration.error-delay: 100 ms
cluster.registration.refused-registration-delay: 100 ms
