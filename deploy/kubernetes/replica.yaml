cell-name: prod
members:
  r-0: r-0.replicas.bastion.svc.cluster.local:7400
  r-1: r-1.replicas.bastion.svc.cluster.local:7400
  r-2: r-2.replicas.bastion.svc.cluster.local:7400
listen: :7400
http: :7410
data: /var/lib/bastion/prod
witness-dir: /run/bastion/witness # the volume's own directory is writable by others
