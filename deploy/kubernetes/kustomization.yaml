# One site of three nodes in three zones. docs/platforms.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: farspan
resources:
  - namespace.yaml
  - nodes.yaml
  - services.yaml
  - nightly.yaml
  - backup.yaml
images:
  - name: farspan
    newName: registry.example.com/farspan
    newTag: your-tag # never move a tag: all nodes must run the same build

# Its name gets a hash of the file, so a change restarts the nodes in turn.
configMapGenerator:
  - name: farspan-config
    files: [farspan.toml]
  # This one and the secrets keep their names, since nodes reread their keys while they run.
  - name: farspan-trust
    files: [trust/eu.pem, trust/us.pem]
    options: { disableNameSuffixHash: true }
secretGenerator:
  - name: farspan-keys # without authority.key, which stays out of the cluster
    files: [keys/eu/farspan-0.pem, keys/eu/farspan-1.pem, keys/eu/farspan-2.pem]
    options: { disableNameSuffixHash: true }
  - name: farspan-nightly
    files: [profile.toml=profiles/nightly.toml]
    options: { disableNameSuffixHash: true }
  - name: farspan-backup
    files: [profile.toml=profiles/backup.toml]
    options: { disableNameSuffixHash: true }
  - name: farspan-backup-store # AWS_REGION, AWS_ACCESS_KEY_ID and so on
    envs: [backup.env]
    options: { disableNameSuffixHash: true }
