# The nodes' keys in Kubernetes

**Problem.** An independent reading of the manual found a contradiction. The deployment page gave each key to one node only, while the Kubernetes manifests mount all three keys in every pod.

These options were judged by reading, and none was run in a cluster.

| option | verdict |
| --- | --- |
| Mount only the pod's own key, with `subPathExpr` | Such a mount never sees an updated secret, so renewed certificates would need a restart, and would expire without one. The whole secret would still be on each machine. |
| One stateful set and one secret for each node | A changed setting would restart all nodes at once, and not in turn. |
| A second container that copies the pod's key | The pod would still hold all keys. |
| Keep the secret, and correct the manual | Chosen. Any one node's key already gives access to all of its site's rows. |

**Cost.** If one pod is broken into, all three keys must be replaced.
