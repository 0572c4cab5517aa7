# Where the time goes

## Question

On one machine, 20,000 payments a second take three quarters of the cores, so its tail shows only the lack of CPU. When each firm has a machine of its own,
which stage and which machine make the slowest 1%, and at which load or fault does the network stop keeping up?
